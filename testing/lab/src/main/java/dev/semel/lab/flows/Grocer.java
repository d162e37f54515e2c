package dev.semel.lab.flows;

import dev.semel.api.Application;
import dev.semel.api.Effect;
import dev.semel.api.Outcome;
import dev.semel.api.Records;
import dev.semel.api.Refusal;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.api.Transaction;
import java.time.Duration;
import java.util.Set;

/**
 * An order holds shared stock, waits to be paid, is charged, and waits for its courier's callback.
 * Each wait has a timer. Orders and items are keys of their own.
 *
 * <p>The timers' commands do not look at the order's state, and the stock is a bare count. So a
 * timer or a message that runs twice, or when it should not, shows in the audit.
 */
public final class Grocer implements Application {
  static final String NAME = "grocer";
  static final String PARTNER = "partner";
  static final int FIRST_STOCK = 100;
  static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** What an order is for. */
  record Basket(String item, int count) {}

  /** A call's body. */
  record About(String order) {}

  enum State {
    HOLDING,
    PAID_WHILE_HOLDING,
    AWAITING_PAYMENT,
    CHARGING,
    AWAITING_COURIER,
    DELIVERED,
    CANCELLED,
    SOLD_OUT
  }

  @Override
  public String name() {
    return NAME;
  }

  @Override
  public void register(Registry registry, Settings settings) {
    Set<String> calls = Set.of(PARTNER);
    registry.command("place", Basket.class, calls, Grocer::place);
    registry.outcome("held", Grocer::held);
    registry.command("pay", Object.class, calls, (tx, _) -> pay(tx));
    registry.outcome("charged", Grocer::charged);
    registry.command("delivered", Object.class, Set.of(), (tx, _) -> delivered(tx));
    registry.command("cancel", String.class, calls, Grocer::cancel);
    registry.query("state", (records, _) -> state(records));
    registry.command("take", Integer.class, Set.of(), Grocer::take);
    registry.query("stock", (records, _) -> stock(records));
  }

  private static State place(Transaction tx, Basket basket) {
    tx.put("basket", basket);
    tx.emit(Effect.send(NAME, basket.item(), "take", basket.count()).then("held", ""));
    return enter(tx, State.HOLDING);
  }

  private static void held(Transaction tx, Outcome outcome) {
    if (!outcome.succeeded()) {
      enter(tx, State.SOLD_OUT);
    } else if (state(tx) == State.PAID_WHILE_HOLDING) {
      charge(tx);
    } else {
      tx.schedule("unpaid", TIMEOUT, "cancel", "/expire");
      enter(tx, State.AWAITING_PAYMENT);
    }
  }

  private static State pay(Transaction tx) {
    if (state(tx) == State.HOLDING) {
      return enter(tx, State.PAID_WHILE_HOLDING);
    }
    require(tx, State.AWAITING_PAYMENT);
    tx.unschedule("unpaid");
    return charge(tx);
  }

  private static State charge(Transaction tx) {
    tx.emit(call(tx, "/charge").then("charged", ""));
    return enter(tx, State.CHARGING);
  }

  private static void charged(Transaction tx, Outcome outcome) {
    if (outcome.succeeded()) {
      tx.emit(call(tx, "/book"));
      tx.schedule("courier", TIMEOUT, "cancel", "/refund");
      enter(tx, State.AWAITING_COURIER);
    } else {
      cancel(tx, "/apologise");
    }
  }

  private static State delivered(Transaction tx) {
    require(tx, State.AWAITING_COURIER);
    tx.unschedule("courier");
    return enter(tx, State.DELIVERED);
  }

  private static State cancel(Transaction tx, String path) {
    Basket basket = tx.get("basket", Basket.class).orElseThrow();
    tx.emit(Effect.send(NAME, basket.item(), "take", -basket.count()));
    // A second firing would draw the same key for the same path, and the partner would not count
    // it.
    tx.emit(call(tx, state(tx) == State.CANCELLED ? path + "?again" : path));
    return enter(tx, State.CANCELLED);
  }

  private static int take(Transaction tx, int count) {
    int left = stock(tx) - count;
    if (left < 0) {
      throw Refusal.conflict(tx.key() + " is sold out");
    }
    tx.put("stock", left);
    return left;
  }

  private static int stock(Records records) {
    return records.get("stock", Integer.class).orElse(FIRST_STOCK);
  }

  private static State state(Records records) {
    return records.get("state", State.class).orElseThrow(() -> Refusal.notFound("no such order"));
  }

  private static void require(Transaction tx, State expected) {
    if (state(tx) != expected) {
      throw Refusal.conflict("the order is " + state(tx));
    }
  }

  private static State enter(Transaction tx, State state) {
    tx.put("state", state);
    return state;
  }

  private static Effect call(Transaction tx, String path) {
    return Effect.call(PARTNER, path, new About(tx.key()));
  }
}
