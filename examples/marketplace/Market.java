package com.example.market;

import dev.semel.api.*;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A marketplace's order, which can be cancelled at any point until its goods have arrived. */
public final class Market implements Application {
  record Item(String sku, int count, String seller, long cents) {}

  record Basket(String card, List<Item> items) {}

  record Scan(String signedBy) {}

  private static final State ORDER = new State("order", "new");
  private static final Set<String> CALLS = Set.of("psp", "courier", "bus");

  private Sequence events;
  private Saga saga;
  private Saga.Step authorise, reserve, book;
  private Signal<Scan> delivery;
  private Duration patience;

  @Override
  public String name() {
    return "market";
  }

  @Override
  public void register(Registry plain, Settings settings) {
    patience = settings.duration("patience", Duration.ofDays(3));
    Registry app =
        new Tracking()
            .history(Duration.ofDays(90), key -> !key.startsWith("sku:"))
            .list(ORDER, "shipping", "capture-failed", "needs-staff")
            .on(plain);
    events = Sequence.declare(app, "events", (tx, outcome) -> {});
    saga =
        Saga.declare(
            app, "order", (tx, left) -> enter(tx, left.isEmpty() ? "cancelled" : "needs-staff"));
    authorise = saga.step("authorise", (tx, it) -> call(tx, "psp", "/voids"), this::authorised);
    reserve = saga.step("reserve", (tx, it) -> take(itemOf(tx, it), -1), this::reserved);
    book = saga.step("book", (tx, it) -> call(tx, "courier", "/cancellations"), this::booked);
    delivery = Signal.declare(app, "delivery", Scan.class, CALLS, this::arrived, this::cancel);
    app.command("place", Basket.class, CALLS, this::place);
    app.command("cancel", byte[].class, CALLS, (tx, ignored) -> cancel(tx));
    app.command("recapture", byte[].class, CALLS, (tx, ignored) -> capture(tx, "capture-failed"));
    app.internal("scan", Scan.class, CALLS, delivery::give);
    app.internal("take", Integer.class, Market::takeStock);
    app.outcome("captured", this::captured);
    app.outcome(
        "paidOut", (tx, payout) -> enter(tx, payout.succeeded() ? ORDER.of(tx) : "needs-staff"));
    app.query("state", (order, parameters) -> ORDER.of(order));
    app.query("stock", (sku, parameters) -> stock(sku));
  }

  private String place(Transaction tx, Basket basket) {
    ORDER.expect(tx, "new");
    Refusal.invalidIf(
        basket.items().isEmpty() || basket.items().size() > 50, "order 1 to 50 items");
    Refusal.invalidIf(basket.items().stream().anyMatch(it -> it.count() < 1), "order at least one");
    tx.put("basket", basket);
    authorise.start(
        tx, Effect.call("psp", "/authorisations", Map.of("order", tx.key(), "basket", basket)));
    return enter(tx, "authorising");
  }

  private void authorised(Transaction tx, Outcome outcome) {
    if (goesOn(tx, outcome, "reserving")) {
      for (int i = 0; i < items(tx).size(); i++) {
        reserve.start(tx, take(items(tx).get(i), 1), "" + i);
      }
    }
  }

  private void reserved(Transaction tx, Outcome outcome) {
    if (goesOn(tx, outcome, "reserving") && saga.openSteps(tx) == 0) {
      book.start(tx, call(tx, "courier", "/bookings"));
    }
  }

  private void booked(Transaction tx, Outcome outcome) {
    if (goesOn(tx, outcome, "shipping")) {
      delivery.await(tx, patience);
    }
  }

  private void arrived(Transaction tx, Scan scan) {
    saga.commit(tx);
    capture(tx, "shipping");
  }

  private String capture(Transaction tx, String from) {
    ORDER.expect(tx, from);
    tx.emit(call(tx, "psp", "/captures").then("captured"));
    return enter(tx, "capturing");
  }

  private void captured(Transaction tx, Outcome capture) {
    enter(tx, capture.succeeded() ? "paid" : "capture-failed");
    for (Item item : capture.succeeded() ? items(tx) : List.<Item>of()) {
      tx.emit(
          Effect.call("psp", "/payouts", Map.of("order", tx.key(), "item", item)).then("paidOut"));
    }
  }

  private String cancel(Transaction tx) {
    ORDER.expect(tx, "authorising", "reserving", "shipping");
    enter(tx, "cancelling");
    delivery.cancel(tx);
    saga.undo(tx);
    return ORDER.of(tx);
  }

  private boolean goesOn(Transaction tx, Outcome step, String state) {
    return (step.succeeded() ? enter(tx, state) : cancel(tx)).equals(state);
  }

  private String enter(Transaction tx, String state) {
    if (!state.equals(ORDER.of(tx))) {
      ORDER.enter(tx, state);
      events.emit(tx, call(tx, "bus", "/events/" + state));
    }
    return state;
  }

  private static int takeStock(Transaction tx, int count) {
    Refusal.conflictIf(stock(tx) < count, "sold out");
    tx.put("stock", stock(tx) - count);
    return stock(tx);
  }

  private static Effect take(Item item, int sign) {
    return Effect.send("market", "sku:" + item.sku(), "take", sign * item.count());
  }

  private static Effect call(Records order, String destination, String path) {
    return Effect.call(destination, path, Map.of("order", order.key()));
  }

  private static Item itemOf(Records order, Outcome reservation) {
    return items(order).get(Integer.parseInt(reservation.context()));
  }

  private static List<Item> items(Records order) {
    return order.get("basket", Basket.class).orElseThrow().items();
  }

  private static int stock(Records sku) {
    return sku.get("stock", Integer.class).orElse(100);
  }
}
