package dev.semel.receiver;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The sole right to act on one effect. The effect is reported as in progress, across restarts too,
 * until exactly one of {@link #resolve} and {@link #release} is called, from any thread. Once an
 * operator has given the effect up, both do nothing.
 */
public final class Reservation {
  private final EffectId id;

  /** Takes the outcome, or null to give the ID back. */
  private final Consumer<@Nullable Outcome> finish;

  Reservation(EffectId id, Consumer<@Nullable Outcome> finish) {
    this.id = id;
    this.finish = finish;
  }

  public EffectId id() {
    return id;
  }

  /** Stores the outcome, then answers the call. The service's action must already be durable. */
  public void resolve(Outcome outcome) {
    finish.accept(outcome);
  }

  /**
   * Gives the ID back, so that it is sent again. Only for when the service certainly did nothing.
   */
  public void release() {
    finish.accept(null);
  }
}
