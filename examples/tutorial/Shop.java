package com.example.shop;

import dev.semel.api.*;
import java.time.Duration;
import java.util.Map;
import java.util.Set;

/** The tutorial's order flow. Each order is a key, and so is each item's stock. */
public final class Shop implements Application {
  record Basket(String item, int count) {}

  record Payment(String card) {}

  record Delivery(String signedBy) {}

  private static final State ORDER = new State("order", "new");
  private Duration patience = Duration.ofMinutes(15);

  @Override
  public String name() {
    return "shop";
  }

  @Override
  public void register(Registry plain, Settings settings) {
    patience = settings.duration("patience", patience);
    Tracking tracking = new Tracking().history(Duration.ofDays(90));
    Registry registry = tracking.list(ORDER, "held", "refund refused", "delivered late").on(plain);
    Set<String> calls = Set.of("payments", "courier");
    registry.command("place", Basket.class, this::place);
    registry.internal("take", Integer.class, this::take);
    registry.outcome("held", this::held);
    registry.command("pay", Payment.class, calls, this::pay);
    registry.outcome("charged", this::charged);
    registry.internal("delivered", Delivery.class, this::delivered);
    registry.command("cancel", String.class, calls, this::cancel);
    registry.outcome("refunded", this::refunded);
    registry.query("state", (records, parameters) -> ORDER.of(records));
    registry.query("stock", (records, parameters) -> stock(records));
  }

  private String place(Transaction tx, Basket basket) {
    ORDER.expect(tx, "new");
    Refusal.invalidIf(basket.count() < 1, "order at least one");
    tx.put("basket", basket);
    tx.emit(Effect.send("shop", basket.item(), "take", basket.count()).then("held"));
    return ORDER.enter(tx, "holding");
  }

  private int take(Transaction tx, int count) {
    Refusal.conflictIf(stock(tx) < count, "sold out");
    tx.put("stock", stock(tx) - count);
    return stock(tx);
  }

  private void held(Transaction tx, Outcome hold) {
    ORDER.enter(tx, hold.succeeded() ? "held" : "sold out");
    if (hold.succeeded()) {
      tx.schedule("wait", patience, "cancel", "unpaid");
    }
  }

  private String pay(Transaction tx, Payment payment) {
    ORDER.expect(tx, "held");
    tx.unschedule("wait");
    var charge = Map.of("order", tx.key(), "card", payment.card());
    tx.emit(Effect.call("payments", "/charges", charge).then("charged"));
    return ORDER.enter(tx, "charging");
  }

  private void charged(Transaction tx, Outcome charge) {
    ORDER.enter(tx, charge.succeeded() ? "paid" : "held");
    tx.schedule("wait", patience, "cancel", charge.succeeded() ? "undelivered" : "unpaid");
    if (charge.succeeded()) {
      tx.emit(Effect.call("courier", "/deliveries", Map.of("order", tx.key())).named("book"));
    }
  }

  private String delivered(Transaction tx, Delivery delivery) {
    String state = ORDER.expect(tx, "paid", "refunding", "refunded", "refund refused");
    tx.unschedule("wait");
    tx.put("delivery", delivery);
    return switch (state) {
      case "paid" -> ORDER.enter(tx, "delivered");
      case "refunded" -> ORDER.enter(tx, "delivered late");
      default -> state;
    };
  }

  private String cancel(Transaction tx, String why) {
    boolean wasPaid = ORDER.expect(tx, "held", "paid").equals("paid");
    tx.put("reason", why);
    Basket basket = tx.get("basket", Basket.class).orElseThrow();
    tx.emit(Effect.send("shop", basket.item(), "take", -basket.count()));
    if (wasPaid) {
      tx.cancel("book");
      tx.emit(Effect.call("payments", "/refunds", Map.of("order", tx.key())).then("refunded"));
    }
    return ORDER.enter(tx, wasPaid ? "refunding" : "unpaid");
  }

  private void refunded(Transaction tx, Outcome refund) {
    String done = tx.get("delivery", Delivery.class).isPresent() ? "delivered late" : "refunded";
    ORDER.enter(tx, refund.succeeded() ? done : "refund refused");
  }

  private static int stock(Records records) {
    return records.get("stock", Integer.class).orElse(10);
  }
}
