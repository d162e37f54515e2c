package dev.semel.outbox.effect;

import dev.semel.primary.report.Counters;
import dev.semel.primary.report.Counters.Event;

/**
 * The events that every effect has, gathered between two ticks. The node's counters are shared by
 * its loops, so adding to them for each effect would cost three atomic instructions.
 */
public final class EffectCounts {
  public int emitted;
  public int sent;
  public int closed;
  public int answersLogged;
  public int promoted;
  public int closedSlots;

  public void moveTo(Counters counters) {
    if ((emitted | sent | closed | answersLogged | promoted) != 0) {
      counters.add(Event.EFFECT_EMITTED, emitted);
      counters.add(Event.CALL_SENT, sent);
      counters.add(Event.EFFECT_CLOSED, closed);
      counters.add(Event.ANSWER_LOGGED, answersLogged);
      counters.add(Event.SLOT_PROMOTED, promoted);
      counters.add(Event.SLOT_CLOSED, closedSlots);
      promoted = 0;
      closedSlots = 0;
      answersLogged = 0;
      emitted = 0;
      sent = 0;
      closed = 0;
    }
  }
}
