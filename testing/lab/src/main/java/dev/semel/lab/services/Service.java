package dev.semel.lab.services;

import dev.semel.lab.record.Action;
import java.util.List;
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

  /** What a third party's table in the cluster file needs, besides its URL. */
  private static final List<String> THIRD_PARTY_SETTINGS =
      List.of(
          "kind = \"idempotency-key\"",
          "provider = \"http-status\"",
          "key-lifetime = \"" + SeenKeys.LIFETIME.toMinutes() + "m\"",
          // These three are a fenced destination's defaults, so that only the protocol differs.
          "http = \"2\"",
          "timeout = \"5s\"",
          "concurrency = 65536");

  /** The same for a third party that is sent no key. Its own 503 says that it did nothing. */
  private static final List<String> AT_MOST_ONCE_SETTINGS =
      List.of(
          "kind = \"at-most-once\"",
          "replies.done = [200]",
          "replies.retry = [429, 503]",
          "http = \"2\"",
          "timeout = \"5s\"",
          "concurrency = 65536");

  private static final Service[] ALL = values();

  @SuppressWarnings("ImmutableEnumChecker") // Map.of is immutable.
  private final Map<String, Action> actions;

  Service(Map<String, Action> actions) {
    this.actions = actions;
  }

  public static Service of(Action action) {
    for (Service service : ALL) {
      if (service.actions.containsValue(action)) {
        return service;
      }
    }
    throw new IllegalArgumentException("no service does " + action);
  }

  /** The name of Larkfield's destination for this service. */
  public String destination() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Whether a run with {@code --third-party} makes it one. */
  public boolean mayBeThirdParty() {
    return actions.values().stream().allMatch(Action::mayGoToThirdParty);
  }

  public List<String> thirdPartySettings() {
    return mayBeThirdParty() ? THIRD_PARTY_SETTINGS : AT_MOST_ONCE_SETTINGS;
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
