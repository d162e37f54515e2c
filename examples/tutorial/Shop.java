package com.example.shop;

import dev.semel.api.Application;
import dev.semel.api.Effect;
import dev.semel.api.Outcome;
import dev.semel.api.Records;
import dev.semel.api.Refusal;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.api.Transaction;
import java.time.Duration;
import java.util.Map;
import java.util.Set;

/** The tutorial's order flow. Each order is a key, and so is each item's stock. */
public final class Shop implements Application {
  record Basket(String item, int count) {}

  record Payment(String card) {}

  record Delivery(String signedBy) {}

  private Duration patience = Duration.ofMinutes(15);

  @Override
  public String name() {
    return "shop";
  }

  @Override
  public void register(Registry registry, Settings settings) {
    patience = settings.duration("patience", patience);
    Set<String> calls = Set.of("payments", "courier");
    registry.command("place", Basket.class, Set.of(), this::place);
    registry.command("take", Integer.class, Set.of(), this::take);
    registry.outcome("held", this::held);
    registry.command("pay", Payment.class, calls, this::pay);
    registry.outcome("charged", this::charged);
    registry.command("delivered", Delivery.class, Set.of(), this::delivered);
    registry.command("cancel", String.class, calls, this::cancel);
    registry.query("state", (records, parameters) -> state(records));
    registry.query("stock", (records, parameters) -> stock(records));
  }

  private String place(Transaction tx, Basket basket) {
    expect(tx, "new");
    if (basket.count() < 1) {
      throw Refusal.invalid("order at least one");
    }
    tx.put("basket", basket);
    tx.emit(Effect.send("shop", basket.item(), "take", basket.count()).then("held", ""));
    return enter(tx, "holding");
  }

  private int take(Transaction tx, int count) {
    if (stock(tx) < count) {
      throw Refusal.conflict("sold out");
    }
    tx.put("stock", stock(tx) - count);
    return stock(tx);
  }

  private void held(Transaction tx, Outcome hold) {
    enter(tx, hold.succeeded() ? "held" : "sold out");
    if (hold.succeeded()) {
      tx.schedule("wait", patience, "cancel", "unpaid");
    }
  }

  private String pay(Transaction tx, Payment payment) {
    expect(tx, "held");
    tx.unschedule("wait");
    var charge = Map.of("order", tx.key(), "card", payment.card());
    tx.emit(Effect.call("payments", "/charges", charge).then("charged", ""));
    return enter(tx, "charging");
  }

  private void charged(Transaction tx, Outcome charge) {
    enter(tx, charge.succeeded() ? "paid" : "held");
    tx.schedule("wait", patience, "cancel", charge.succeeded() ? "refunded" : "unpaid");
    if (charge.succeeded()) {
      tx.emit(Effect.call("courier", "/deliveries", Map.of("order", tx.key())).named("book"));
    }
  }

  private String delivered(Transaction tx, Delivery delivery) {
    expect(tx, "paid", "refunded");
    tx.unschedule("wait");
    tx.put("delivery", delivery);
    return enter(tx, state(tx).equals("paid") ? "delivered" : "delivered late");
  }

  private String cancel(Transaction tx, String why) {
    expect(tx, "held", "paid");
    Basket basket = tx.get("basket", Basket.class).orElseThrow();
    tx.emit(Effect.send("shop", basket.item(), "take", -basket.count()));
    if (state(tx).equals("paid")) {
      tx.cancel("book");
      tx.emit(Effect.call("payments", "/refunds", Map.of("order", tx.key())));
    }
    return enter(tx, why);
  }

  private static int stock(Records records) {
    return records.get("stock", Integer.class).orElse(10);
  }

  private static String state(Records records) {
    return records.get("state", String.class).orElse("new");
  }

  private static void expect(Transaction tx, String... states) {
    if (!Set.of(states).contains(state(tx))) {
      throw Refusal.conflict("the order is " + state(tx));
    }
  }

  private static String enter(Transaction tx, String state) {
    tx.put("state", state);
    return state;
  }
}
