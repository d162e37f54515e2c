package com.example.larkfield;

import dev.semel.api.Application;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import java.time.Duration;
import java.util.Set;
import org.jspecify.annotations.NullMarked;

/** The plain {@link Larkfield} with its records and calls, but with two joins for four handlers. */
@NullMarked
public final class JoinedLarkfield implements Application {
  private static final Set<String> SERVICES =
      Set.of("payment", "stock", "courier", "store", "notification");

  @Override
  public String name() {
    return "larkfield";
  }

  @Override
  public void register(Registry registry, Settings settings) {
    Duration retention = settings.duration("retention", Duration.ofDays(30));
    Orders orders = new Orders(new Calls(), retention);
    JoinedOrders joined = new JoinedOrders(registry, orders, retention);
    registry.command("register", Customer.Registration.class, Set.of(), Customer::register);
    registry.command("place", Order.class, SERVICES, joined::place);
    registry.command("cancel", Orders.Cancellation.class, SERVICES, orders::cancel);
    registry.query("customer", (records, parameters) -> Customer.of(records));
    registry.query("order", orders::read);
  }
}
