package dev.semel.lab.flows;

import dev.semel.api.Application;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.api.State;
import dev.semel.api.Tracking;
import java.time.Duration;

/** The plain Larkfield, with what its support would add. */
final class TrackedLarkfield {
  private TrackedLarkfield() {}

  /** Each run leaves a line, which stays as long as an order does. */
  public static final class WithHistory implements Application {
    @Override
    public String name() {
      return "larkfield";
    }

    @Override
    public void register(Registry plain, Settings settings) {
      Duration lifetime = settings.duration("retention", Duration.ofDays(30));
      new Extended(new Tracking().history(lifetime).on(plain), _ -> {}, (_, _) -> {})
          .registerLarkfield(settings);
    }
  }

  /** Each order puts its customer into a list, and its payment's outcome takes them out. */
  public static final class WithList implements Application {
    /** The state that the command {@code mark} enters, for good. */
    static final String LATE = "late";

    private static final State CUSTOMER = new State("customer's state", "idle");

    @Override
    public String name() {
      return "larkfield";
    }

    @Override
    public void register(Registry plain, Settings settings) {
      Registry registry = new Tracking().list(CUSTOMER, "paying", "paying-again", LATE).on(plain);
      registry.command("mark", byte[].class, (tx, _) -> CUSTOMER.enter(tx, LATE));
      new Extended(
              registry,
              tx ->
                  CUSTOMER.enter(tx, CUSTOMER.of(tx).equals("paying") ? "paying-again" : "paying"),
              (tx, _) -> CUSTOMER.enter(tx, "idle"))
          .registerLarkfield(settings);
    }
  }
}
