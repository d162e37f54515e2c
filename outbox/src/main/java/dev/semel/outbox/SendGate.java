package dev.semel.outbox;

import dev.semel.vsr.port.PrimaryLog;

/** The conditions for a call that are the same for all of a primary's destinations. */
final class SendGate {
  private final PrimaryLog primaryLog;

  /** See {@link Outbox#isOpened}. */
  boolean opened;

  private boolean allowed;

  SendGate(PrimaryLog primaryLog) {
    this.primaryLog = primaryLog;
  }

  boolean allows() {
    review();
    return allowed;
  }

  /** A turn calls this before its handlers emit. */
  void review() {
    allowed = opened && primaryLog.inContact();
  }

  /** As of the last {@link #review}, which is too costly to make for each effect. */
  boolean allowedLately() {
    return allowed;
  }
}
