package dev.semel.calls.explore;

import dev.semel.calls.CallState;
import dev.semel.format.effect.EffectProgress;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One state of everything that bears on a call. A move changes a copy, and never an original. */
final class World {
  /** The attempt that the primary waits for. Its reply is null until the service has it. */
  record Attempt(int address, Service.@Nullable Reply reply) {}

  /** The primary's memory. */
  CallState state = CallState.UNSENT;

  /**
   * Each change commits at once. Nothing leaves a primary before its row has committed, so a change
   * that a fail-over loses is the same as one that the fail-over came before.
   */
  Row row = Row.EMITTED;

  @Nullable Attempt attempt;
  Service service = Service.NEW;
  int tick;

  /** The destination's address in the settings: 0, or 1 after a move. */
  int address;

  /**
   * The requests that nobody waits for and that may still arrive, as a bit for each address. For a
   * fenced receiver, bit 0 is this view's and bit 1 an earlier view's.
   */
  int strays;

  /** The same, for those that a paused former primary will write when it wakes. */
  int sleepers;

  // No rule sees the rest. It is what the checks go by.

  /** Whether some history that is lost may have sent the call, and no release has followed. */
  boolean hasLostHistory;

  /** Whether this view has written a call to a fenced receiver. */
  boolean hasCalled;

  /** Whether nobody but the service could know that no attempt has acted. */
  boolean isExcused;

  World copy() {
    World next = new World();
    next.state = state;
    next.row = row;
    next.attempt = attempt;
    next.service = service;
    next.tick = tick;
    next.address = address;
    next.strays = strays;
    next.sleepers = sleepers;
    next.hasLostHistory = hasLostHistory;
    next.hasCalled = hasCalled;
    next.isExcused = isExcused;
    return next;
  }

  /** Whether the service's records are final, unless another call is made. */
  boolean isQuiet() {
    return straysOfView() == 0 && sleepers == 0 && service.memory() != Service.Memory.RUNNING;
  }

  boolean isAnswered() {
    return row.progress() instanceof EffectProgress.Answered;
  }

  /** Makes worlds equal that differ only in the past of a call which has its outcome. */
  void forgetWhatCannotMatter() {
    if (isAnswered()) {
      row = Row.EMITTED.with(row.progress());
      hasLostHistory = false;
      isExcused = false;
    }
  }

  boolean isAttempting() {
    return attempt != null || state.phase() == CallState.Open.MARKED;
  }

  /** The strays that the end of this view would leave. */
  int straysOfView() {
    return attempt != null && attempt.reply() == null ? strays | 1 << attempt.address() : strays;
  }

  private int numbers() {
    int flags = (hasLostHistory ? 4 : 0) | (hasCalled ? 2 : 0) | (isExcused ? 1 : 0);
    return (((tick * 2 + address) * 4 + strays) * 4 + sleepers) * 8 + flags;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof World that
        && numbers() == that.numbers()
        && service.equals(that.service)
        && state.equals(that.state)
        && row.equals(that.row)
        && Objects.equals(attempt, that.attempt);
  }

  @Override
  public int hashCode() {
    int hash = numbers();
    for (Object part : new Object[] {state, row, attempt, service}) {
      hash = Integer.rotateLeft(hash * 0x9E3779B1, 15) + Objects.hashCode(part);
    }
    return hash;
  }
}
