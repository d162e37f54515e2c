package com.example.larkfield;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** Where an order stands. */
enum Status {
  /** Waiting for payment or stock. */
  PLACED,
  /** Paid and reserved; waiting for the courier or the store. */
  CONFIRMED,
  SETTLED,
  DECLINED,
  SOLD_OUT,
  UNDELIVERABLE,
  CANCELLED,
  /** An earlier release's order with no progress. It is never stored. */
  UNKNOWN;

  @JsonValue
  String text() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** Whether the order will not be delivered, and so should hold nothing. */
  boolean abandoned() {
    return this != PLACED && this != CONFIRMED && this != SETTLED;
  }
}
