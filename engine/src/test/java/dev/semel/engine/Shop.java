package dev.semel.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.api.Application;
import dev.semel.api.Effect;
import dev.semel.api.Refusal;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.api.Transaction;
import java.time.Duration;
import java.util.Set;

/** A small application: an order is charged, and then shipped. */
final class Shop implements Application {
  static final Duration ORDER_LIFETIME = Duration.ofSeconds(60);

  boolean outcomeHandlerIsBroken;

  /** How much padding an order adds to its charge. */
  int chargeBytes;

  @Override
  public String name() {
    return "shop";
  }

  @Override
  public void register(Registry registry, Settings settings) {
    registry.command(
        "order",
        String.class,
        Set.of("pay", "ship"),
        (tx, id) -> {
          tx.put(id, "placed", ORDER_LIFETIME);
          byte[] charge = (id + " ".repeat(chargeBytes)).getBytes(UTF_8);
          tx.emit(Effect.call("pay", "/charge", charge).then("paid", id));
          return add(tx, 1);
        });
    registry.command(
        "recharge",
        String.class,
        Set.of("pay"),
        (tx, id) -> {
          String state = tx.get(id, String.class).orElseThrow(() -> Refusal.notFound("no order"));
          tx.emit(Effect.call("pay", "/charge", id.getBytes(UTF_8)).then("paid", id));
          return state;
        });
    registry.command(
        "reserve",
        String.class,
        Set.of("pay", "ship"),
        (tx, id) -> {
          tx.put(id, "placed", Duration.ofSeconds(1));
          tx.emit(Effect.call("ship", "/reserve", 0).then("reserved", id));
          return id;
        });
    registry.outcome(
        "reserved",
        (tx, outcome) -> tx.emit(Effect.call("pay", "/charge", 0).then("paid", outcome.context())));
    registry.outcome(
        "paid",
        (tx, outcome) -> {
          String id = outcome.context();
          if (tx.get(id, String.class).isEmpty()) {
            throw new IllegalStateException("the order has expired");
          }
          tx.put(id, outcome.succeeded() ? "paid" : "declined", ORDER_LIFETIME);
          tx.emit(Effect.call("ship", "", id.getBytes(UTF_8)));
          if (outcomeHandlerIsBroken) {
            throw new IllegalStateException("broken");
          }
        });
    registry.command(
        "add",
        Integer.class,
        Set.of(),
        (tx, amount) -> {
          int sum = add(tx, amount);
          if (sum < 0) {
            throw Refusal.conflict("overdrawn");
          }
          return sum;
        });
    registry.command(
        "flood",
        Integer.class,
        Set.of("ship"),
        (tx, count) -> {
          for (int i = 0; i < count; i++) {
            tx.emit(Effect.call("ship", "", i));
          }
          return count;
        });
    registry.command(
        "forget",
        String.class,
        Set.of(),
        (tx, name) -> {
          tx.delete(name);
          return name;
        });
    registry.command(
        "replace-with-note",
        String[].class,
        Set.of(),
        (tx, nameAndNote) -> {
          tx.delete(nameAndNote[0]);
          tx.put("note", nameAndNote[1]);
          return nameAndNote[1];
        });
    registry.command(
        "tally",
        String[].class,
        Set.of(),
        (tx, names) -> {
          for (String name : names) {
            tx.put(name, tx.get(name, Integer.class).orElse(0) + 1);
          }
          return names.length;
        });
    registry.command("recurse", Integer.class, Set.of(), (tx, _) -> recurse(add(tx, 1)));
    registry.command(
        "undeclared",
        Integer.class,
        Set.of(),
        (tx, n) -> {
          tx.emit(Effect.call("ship", "", n));
          return n;
        });
    registry.query(
        "get",
        (records, parameters) ->
            records
                .get(parameters.get("name"), byte[].class)
                .orElseThrow(() -> Refusal.notFound("none")));
  }

  private static int add(Transaction tx, int amount) {
    int sum = tx.get("sum", Integer.class).orElse(0) + amount;
    tx.put("sum", sum);
    return sum;
  }

  private static int recurse(int depth) {
    return depth < 0 ? 0 : recurse(depth + 1) + 1;
  }
}
