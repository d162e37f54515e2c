package dev.semel.lab.services;

import dev.semel.lab.record.Action;
import java.util.Locale;
import java.util.Map;

/** The five outside services, and what each does at which path. */
public enum Service {
  PAYMENT(Map.of("/charge", Action.CHARGE, "/refund", Action.REFUND)),
  STOCK(Map.of("/reserve", Action.RESERVE_STOCK, "/release", Action.RELEASE_STOCK)),
  COURIER(Map.of("/book", Action.BOOK_COURIER, "/cancel", Action.CANCEL_COURIER)),
  STORE(Map.of("/ticket", Action.OPEN_TICKET, "/void", Action.VOID_TICKET)),
  NOTIFICATION(
      Map.of(
          "/confirmation", Action.CONFIRM,
          "/email", Action.EMAIL,
          "/sms", Action.SMS,
          "/push", Action.PUSH,
          "/cancellation", Action.CANCELLATION));

  @SuppressWarnings("ImmutableEnumChecker") // Map.of is immutable.
  private final Map<String, Action> actions;

  Service(Map<String, Action> actions) {
    this.actions = actions;
  }

  /** The name of Larkfield's destination for this service. */
  public String destination() {
    return name().toLowerCase(Locale.ROOT);
  }

  Action actionAt(String path) {
    return actions.getOrDefault(path, Action.NONE);
  }

  /** The delays and faults of the reference workload. */
  public Conditions referenceConditions() {
    return switch (this) {
      case PAYMENT -> Conditions.reference(300, 2000);
      case COURIER -> Conditions.reference(200, 1500);
      case STOCK, STORE, NOTIFICATION -> Conditions.reference(30, 300);
    };
  }
}
