package dev.semel.format.destination;

/** How a service protects against repeated calls. The order is part of the stored format. */
public enum DestinationKind {
  FENCED,
  IDEMPOTENCY_KEY,
  AT_MOST_ONCE
}
