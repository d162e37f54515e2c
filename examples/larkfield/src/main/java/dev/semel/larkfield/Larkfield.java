package dev.semel.larkfield;

import dev.semel.api.Application;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import java.time.Duration;
import java.util.Set;

/**
 * Larkfield Grocer's orders. The key is the customer.
 *
 * <p>An order first charges the card and reserves the stock. When both are approved it books a
 * courier, opens a ticket at the store and tells the customer. A decline, a sell-out or a cancel
 * undoes every step that has succeeded, and every step in flight once it does.
 */
public final class Larkfield implements Application {
  private static final Set<String> SERVICES =
      Set.of("payment", "stock", "courier", "store", "notification");

  @Override
  public String name() {
    return "larkfield";
  }

  @Override
  public void register(Registry registry, Settings settings) {
    Orders orders = new Orders(settings.duration("retention", Duration.ofDays(30)));
    registry.command("register", Customer.Registration.class, Set.of(), Customer::register);
    registry.command("place", Order.class, SERVICES, orders::place);
    registry.command("cancel", Orders.Cancellation.class, SERVICES, orders::cancel);
    registry.query("customer", (records, parameters) -> Customer.of(records));
    registry.query("order", orders::read);
    registry.outcome("refund", orders::refunded);
    for (Step step : Step.values()) {
      registry.outcome(step.destination, (tx, outcome) -> orders.answered(tx, step, outcome));
    }
  }
}
