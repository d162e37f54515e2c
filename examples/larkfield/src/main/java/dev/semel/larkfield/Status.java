package dev.semel.larkfield;

/** Where an order stands. The ordinals are stored, so add only at the end. */
enum Status {
  /** Waiting for payment or stock. */
  PLACED("placed"),
  /** Paid and reserved; waiting for the courier or the store. */
  CONFIRMED("confirmed"),
  SETTLED("settled"),
  DECLINED("declined"),
  SOLD_OUT("sold-out"),
  UNDELIVERABLE("undeliverable"),
  CANCELLED("cancelled"),
  /** It has ended, and the customer is still owed its price. */
  REFUND_REFUSED("refund-refused");

  final String text;

  Status(String text) {
    this.text = text;
  }

  /** Whether the order will not be delivered, and so should hold nothing. */
  boolean abandoned() {
    return compareTo(SETTLED) > 0;
  }
}
