package dev.semel.larkfield;

/**
 * The part of an order that changes. It is written up to five times an order, so it is kept as two
 * bytes apart from the order itself.
 *
 * @param held the bits of the steps that have succeeded and not been undone
 */
record Progress(Status status, int held) {
  /** The state of an order that has just been placed. */
  static final Progress START = new Progress(Status.PLACED, 0);

  private static final Status[] STATUSES = Status.values();
  private static final int APPROVED = Step.PAYMENT.bit | Step.STOCK.bit;
  private static final int ALL = APPROVED | Step.COURIER.bit | Step.TICKET.bit;

  static Progress decode(byte[] bytes) {
    return new Progress(STATUSES[bytes[0]], bytes[1]);
  }

  byte[] encode() {
    return new byte[] {(byte) status.ordinal(), (byte) held};
  }

  boolean holds(Step step) {
    return (held & step.bit) != 0;
  }

  Progress with(Step step) {
    int now = held | step.bit;
    return new Progress(
        now == ALL ? Status.SETTLED : now == APPROVED ? Status.CONFIRMED : status, now);
  }
}
