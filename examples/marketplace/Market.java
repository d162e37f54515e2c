package com.example.market;

import dev.semel.api.*;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/** A marketplace's order, which can be cancelled at any point until its goods have arrived. */
public final class Market implements Application {
  record Item(String sku, int count, String seller, long cents) {}

  record Basket(String card, List<Item> items) {
    Basket {
      Refusal.invalidIf(items.isEmpty() || items.size() > 30, "order 1 to 30 items");
      Refusal.invalidIf(items.stream().anyMatch(it -> it.count < 1), "order at least one");
      Refusal.invalidIf(items.stream().anyMatch(it -> it.cents < 0), "no price is negative");
    }
  }

  record Scan(String signedBy) {}

  /** A record's JSON is the same in every JVM, so a restore can recognise a call by its body. */
  record Body(String order, Object what) {}

  private static final State ORDER = new State("order", "new");
  private static final Set<String> CALLS = Set.of("psp", "courier", "bus");

  @Override
  public String name() {
    return "market";
  }

  @Override
  public void register(Registry plain, Settings settings) {
    Tracking tracking = new Tracking().history(Duration.ofDays(90), key -> !key.startsWith("sku:"));
    Registry app = tracking.list(ORDER, "shipping", "capture-failed", "needs-staff").on(plain);
    Duration patience = settings.duration("patience", Duration.ofDays(3));

    var order = Workflow.declare(app, ORDER, Basket.class, CALLS, "paid", "needs-staff");
    order.step("authorising", Market::authorise, call("psp", "/voids"));
    order.each("reserving", Basket::items, (tx, it) -> take(it, 1), (tx, it) -> take(it, -1));
    order.step("booking", call("courier", "/bookings"), call("courier", "/cancellations"));
    Signal<Scan> delivery = order.await("shipping", Scan.class, patience);
    order.step("capturing", call("psp", "/captures"), "capture-failed");
    order.each("paying", Basket::items, (tx, it) -> call(tx, "psp", "/payouts", it), "needs-staff");

    Sequence events = Sequence.declare(app, "events", (tx, outcome) -> {});
    order.onEntered((tx, state) -> events.emit(tx, call(tx, "bus", "/events/" + state, state)));

    app.command("place", Basket.class, CALLS, order::start);
    app.command("cancel", byte[].class, CALLS, (tx, ignored) -> order.cancel(tx));
    app.command("retry", byte[].class, CALLS, (tx, ignored) -> order.retry(tx));
    app.internal("scan", Scan.class, CALLS, delivery::give);
    app.internal("take", Integer.class, Market::takeStock);
    app.query("state", (records, parameters) -> ORDER.of(records));
    app.query("stock", (records, parameters) -> stock(records));
  }

  private static Effect authorise(Transaction tx, Basket basket) {
    return call(tx, "psp", "/authorisations", basket);
  }

  private static int takeStock(Transaction tx, int count) {
    Refusal.conflictIf(stock(tx) < count, "sold out");
    tx.put("stock", stock(tx) - count);
    return stock(tx);
  }

  private static int stock(Records sku) {
    return sku.get("stock", Integer.class).orElse(100);
  }

  private static Effect take(Item item, int sign) {
    return Effect.send("market", "sku:" + item.sku, "take", sign * item.count);
  }

  private static Workflow.Action<Basket> call(String destination, String path) {
    return (tx, basket) -> call(tx, destination, path, basket.items);
  }

  private static Effect call(Records order, String destination, String path, Object what) {
    return Effect.call(destination, path, new Body(order.key(), what));
  }
}
