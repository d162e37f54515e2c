package dev.semel.outbox.effect;

import static java.util.Objects.requireNonNull;

import dev.semel.primary.port.CallRun;
import org.jspecify.annotations.Nullable;

/** Slots with consecutive sequences, which one entry has emitted. They are sent together. */
public final class SlotRun {
  /**
   * The first call as a whole effect, which no table holds. The rules and the protocol are asked
   * about it, and their answer holds for all. It has their op, their mark and their times.
   */
  public final OpenEffect sample;

  /** Null once it is sent, so that a slow call keeps no other's body. */
  private @Nullable CallRun calls;

  /** The memory of its slots. */
  long bytes;

  public SlotRun(OpenEffect sample, int expectedSize) {
    this.sample = sample;
    this.calls = new CallRun(sample.sequence, expectedSize);
  }

  /** It must not have been sent. */
  public CallRun calls() {
    return requireNonNull(calls);
  }

  public long bytes() {
    return bytes;
  }

  void onSent() {
    calls = null;
  }
}
