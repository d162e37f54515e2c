package dev.semel.simulator.restore;

import dev.semel.simulator.history.EmittedEffect;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One order, and what its client has heard from the latest history. */
final class Order {
  /** How far the client has come. */
  enum State {
    /** It sends the command, perhaps again. */
    SENDING,
    /** It reads the order until every call has an outcome. */
    READING,
    SETTLED,
    /** The command's retry got 409. */
    DROPPED,
    /** An incomplete archive lacked it, and the client makes no retry. */
    LOST
  }

  /** Which of its calls to fenced receivers must never need an operator. */
  enum Provable {
    EVERY_CALL,
    /** Only one that the command itself emits. */
    FIRST_CALL,
    NOTHING
  }

  final int number;
  final List<EmittedEffect> calls;
  State state = State.SENDING;
  @Nullable String outcomes;

  /** Whether it was placed before a restore from an incomplete archive. */
  boolean mayBeLost;

  /** Whether its calls have a name, by which its client cancels once whichever is waiting. */
  boolean isNamed;

  boolean wasCancelled;

  Provable provable = Provable.EVERY_CALL;

  /** The earliest time to which a restore has gone since it was first placed. */
  long earliestCutMillis = Long.MAX_VALUE;

  private boolean hasSeenRestore;

  Order(int number, List<EmittedEffect> calls) {
    this.number = number;
    this.calls = calls;
  }

  int groupAmong(int groups) {
    return number % groups;
  }

  boolean isRetried() {
    return mayBeLost && state == State.SENDING;
  }

  /** A second history may have its own copy of a call, so a later rewind can prove nothing. */
  void onRestored(long cutMillis, boolean isIntact, boolean wasGated) {
    earliestCutMillis = Math.min(earliestCutMillis, cutMillis);
    mayBeLost |= !wasGated;
    boolean isRewound = earliestCutMillis < Long.MAX_VALUE;
    if (!isIntact || (isRewound && hasSeenRestore)) {
      provable = Provable.NOTHING;
    } else if (isRewound && provable == Provable.EVERY_CALL) {
      provable = Provable.FIRST_CALL;
    }
    hasSeenRestore = true;
  }

  /** A rewind that drops a cancellation leaves its call to an operator. */
  boolean mustBeProved(int intent) {
    return switch (provable) {
      case EVERY_CALL -> calls.stream().anyMatch(it -> it.number() == intent);
      case FIRST_CALL -> OrderApp.isEmittedByCommand(this, intent) && !wasCancelled;
      case NOTHING -> false;
    };
  }
}
