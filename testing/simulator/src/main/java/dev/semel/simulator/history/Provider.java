package dev.semel.simulator.history;

import dev.semel.format.destination.DestinationKind;
import java.util.Locale;

/** The outside services of every run. */
public enum Provider {
  /** Acts in one transaction with its fence. */
  PAYMENT(DestinationKind.FENCED),
  /** Reserves the ID, acts some time later, and then stores the outcome. */
  COURIER(DestinationKind.FENCED),
  CARDS(DestinationKind.IDEMPOTENCY_KEY),
  SMS(DestinationKind.AT_MOST_ONCE);

  private static final String MISTAKE = "-renamed";

  private final DestinationKind kind;
  private final String destination = name().toLowerCase(Locale.ROOT);

  Provider(DestinationKind kind) {
    this.kind = kind;
  }

  public static Provider named(String destination) {
    return valueOf(destination.replace(MISTAKE, "").toUpperCase(Locale.ROOT));
  }

  public DestinationKind kind() {
    return kind;
  }

  public String destination() {
    return destination;
  }

  /** The name that some nodes give its destination for a while. */
  public String mistakenName() {
    return destination + MISTAKE;
  }

  public boolean isFenced() {
    return kind == DestinationKind.FENCED;
  }
}
