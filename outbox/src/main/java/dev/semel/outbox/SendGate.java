package dev.semel.outbox;

import dev.semel.vsr.port.PrimaryLog;

/** The conditions for a call that are the same for all of a primary's destinations. */
final class SendGate {
  private final PrimaryLog primaryLog;

  /** See {@link Outbox#isOpened}. */
  boolean opened;

  SendGate(PrimaryLog primaryLog) {
    this.primaryLog = primaryLog;
  }

  boolean allows() {
    return opened && primaryLog.inContact();
  }
}
