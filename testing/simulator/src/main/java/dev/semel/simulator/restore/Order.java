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

  final int number;
  final List<EmittedEffect> calls;
  State state = State.SENDING;
  @Nullable String outcomes;

  /** Whether it was placed before a restore from an incomplete archive. */
  boolean mayBeLost;

  /** Whether its calls have a name, by which its client cancels once whichever is waiting. */
  boolean isNamed;

  boolean wasCancelled;

  Order(int number, List<EmittedEffect> calls) {
    this.number = number;
    this.calls = calls;
  }
}
