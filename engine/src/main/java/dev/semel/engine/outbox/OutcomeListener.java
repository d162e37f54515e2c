package dev.semel.engine.outbox;

import dev.semel.engine.outbox.effect.OpenEffect;
import dev.semel.engine.port.ServiceAnswer;

/** The applications' side of an outcome. */
public interface OutcomeListener {
  /**
   * Runs the effect's handler, now or after a fetch; then calls the outbox's {@code close} or
   * {@code postpone}.
   */
  void take(OpenEffect effect, ServiceAnswer answer);

  /** No effect of this origin is left in memory. */
  void onQuiet(long origin);
}
