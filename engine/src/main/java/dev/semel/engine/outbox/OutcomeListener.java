package dev.semel.engine.outbox;

import dev.semel.engine.outbox.effect.OpenEffect;
import dev.semel.engine.port.ServiceAnswer;

/** Runs applications' outcome handlers on behalf of the outbox. */
public interface OutcomeListener {
  /**
   * Runs the effect's handler, now or after a fetch; then calls the outbox's {@code close} or
   * {@code postpone}.
   */
  void onOutcome(OpenEffect effect, ServiceAnswer answer);

  /** Called when the last effect in memory with this command ID has been closed. */
  void onLastEffectClosed(long commandId);
}
