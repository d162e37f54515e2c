package dev.semel.simulator.history;

import dev.semel.engine.port.Destination.Kind;
import java.util.Locale;

/** The outside services of every run. */
public enum Provider {
  /** Acts in one transaction with its fence. */
  PAYMENT(Kind.FENCED),
  /** Reserves the ID, acts some time later, and then stores the outcome. */
  COURIER(Kind.FENCED),
  CARDS(Kind.IDEMPOTENCY_KEY),
  SMS(Kind.AT_MOST_ONCE);

  private static final String MISTAKE = "-renamed";

  private final Kind kind;
  private final String destination = name().toLowerCase(Locale.ROOT);

  Provider(Kind kind) {
    this.kind = kind;
  }

  public static Provider named(String destination) {
    return valueOf(destination.replace(MISTAKE, "").toUpperCase(Locale.ROOT));
  }

  public Kind kind() {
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
    return kind == Kind.FENCED;
  }
}
