package dev.semel.engine.command;

import dev.semel.format.FeatureLevel;
import dev.semel.format.GroupField;
import dev.semel.outbox.Outbox;
import dev.semel.primary.port.Limits;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.GroupClock;

/**
 * What a group draws its timers' roots from. Below {@link FeatureLevel#CALL_SHAPES} that is the
 * name, which may hold a time or a random number and so differ in a restored history.
 */
enum TimerRoots {
  BY_NAME,
  /** By the command, although a history that a restore left behind may have drawn by the name. */
  BY_COMMAND_UNLIKE_TWINS,
  BY_COMMAND;

  static TimerRoots of(DecisionLog log, GroupClock clock) {
    long namesEnd = log.groupFields().number(GroupField.NAMED_ROOTS_END);
    if (clock.seconds() < namesEnd) {
      return BY_NAME;
    }
    return namesEnd == 0 ? BY_COMMAND : BY_COMMAND_UNLIKE_TWINS;
  }

  /**
   * Call it in the entry that raises a group to {@link FeatureLevel#CALL_SHAPES}. A restored group
   * goes on drawing by names until its period ends, because until then the retry of a lost command
   * must draw the keys of its first run.
   */
  static void onRaised(DecisionLog log, GroupClock clock, Limits limits, Outbox outbox) {
    if (!outbox.doubts().all().isEmpty()) {
      long period = Math.max(1, periodSeconds(limits, outbox));
      long end = (clock.seconds() / period + 1) * period;
      log.setGroupFields(log.groupFields().with(GroupField.NAMED_ROOTS_END, end));
    }
  }

  /** For how long an idempotency record stays, and so the length of the periods of roots. */
  static long periodSeconds(Limits limits, Outbox outbox) {
    return Math.max(limits.idempotencyRetention().toSeconds(), outbox.keyMemory().toSeconds());
  }
}
