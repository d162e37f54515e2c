package dev.semel.server.rehearsal;

import dev.semel.api.Application;
import dev.semel.api.Effect;
import dev.semel.api.Outcome;
import dev.semel.api.Records;
import dev.semel.api.Refusal;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.api.Transaction;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Uses the API as a usual application does. No user's code ever sees a made-up order. */
final class MockShop implements Application {
  static final String NAME = "rehearsal";
  static final String PATH = "/act";

  private static final Duration LIFETIME = Duration.ofMinutes(1);

  enum Progress {
    PLACED,
    PAID,
    DECLINED
  }

  record Item(String name, int count) {}

  record Order(String id, Progress progress, List<Item> items) {}

  record Account(long orders) {}

  private Set<String> destinations = Set.of();

  @Override
  public String name() {
    return NAME;
  }

  @Override
  public void register(Registry registry, Settings settings) {
    destinations = registry.destinations();
    registry.command("place", Order.class, destinations, this::place);
    registry.outcome("answered", this::answered);
    registry.query("order", (records, parameters) -> order(records, parameters.get("id")));
  }

  private Account place(Transaction tx, Order order) {
    if (tx.get("order/" + order.id, Order.class).isPresent()) {
      throw Refusal.conflict("that order exists");
    }
    tx.put("order/" + order.id, order, LIFETIME);
    for (String destination : destinations) {
      tx.emit(Effect.call(destination, PATH, order).then("answered", order.id));
    }
    Account account =
        new Account(tx.get("account", Account.class).orElse(new Account(0)).orders + 1);
    tx.put("account", account);
    return account;
  }

  private void answered(Transaction tx, Outcome outcome) {
    Order order = order(tx, outcome.context());
    if (order.progress == Progress.PLACED) {
      Progress next = outcome.succeeded() ? Progress.PAID : Progress.DECLINED;
      tx.put("order/" + order.id, new Order(order.id, next, order.items), LIFETIME);
      for (String destination : destinations) {
        tx.emit(Effect.call(destination, PATH, outcome.body(byte[].class)));
      }
    }
  }

  private static Order order(Records records, @Nullable String id) {
    return records.get("order/" + id, Order.class).orElseThrow(() -> Refusal.notFound("no order"));
  }
}
