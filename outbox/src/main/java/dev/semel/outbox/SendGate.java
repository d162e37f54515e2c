package dev.semel.outbox;

import dev.semel.vsr.port.PrimaryLog;

/** The conditions for a call that are the same for all of a primary's destinations. */
final class SendGate {
  private final PrimaryLog primaryLog;

  /** See {@link Outbox#isOpened}. */
  boolean opened;

  /**
   * Whether the last turn left outcomes of a take-over waiting. New effects wait meanwhile, because
   * those outcomes are owed already, and each call would bring another.
   */
  boolean recovering;

  SendGate(PrimaryLog primaryLog) {
    this.primaryLog = primaryLog;
  }

  boolean allows(boolean hasBacklog) {
    return opened && primaryLog.inContact() && (!recovering || hasBacklog);
  }
}
