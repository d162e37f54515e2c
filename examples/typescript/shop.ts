// The tutorial's order flow. Each order is a key, and so is each item's stock.
import assert from "node:assert";
import { readFileSync } from "node:fs";
import { Application, type Duration, type Records, Refusal, State, serve } from "@semel/sdk";

const patience = (process.env.PATIENCE ?? "2m") as Duration;
const destinations = ["payments", "courier"];
const ORDER = new State("order", "new");
const shop = new Application("shop").history("90d").list(ORDER, "held", "refund refused", "delivered late");

shop.command("place", { input: basket }, (tx, { item, count }) => {
  ORDER.expect(tx, "new");
  if (count < 1) throw Refusal.invalid("order at least one");
  tx.put("basket", { item, count });
  tx.send({ key: item, command: "take", input: count, handler: "held" });
  return ORDER.enter(tx, "holding");
});

shop.internal("take", { input: integer }, (tx, count) => {
  if (stock(tx) < count) throw Refusal.conflict("sold out");
  tx.put("stock", stock(tx) - count);
  return stock(tx);
});

shop.outcome("held", (tx, hold) => {
  ORDER.enter(tx, hold.state === "succeeded" ? "held" : "sold out");
  if (hold.state === "succeeded") tx.schedule("wait", patience, "cancel", "unpaid");
});

shop.command("pay", { input: (payment) => text(field(payment, "card")), destinations }, (tx, card) => {
  ORDER.expect(tx, "held");
  tx.unschedule("wait");
  tx.call({ destination: "payments", path: "/charges", body: { order: tx.key, card }, handler: "charged" });
  return ORDER.enter(tx, "charging");
});

shop.outcome("charged", (tx, charge) => {
  const paid = charge.state === "succeeded";
  ORDER.enter(tx, paid ? "paid" : "held");
  tx.schedule("wait", patience, "cancel", paid ? "undelivered" : "unpaid");
  if (paid) tx.call({ destination: "courier", path: "/deliveries", body: { order: tx.key }, name: "book" });
});

shop.internal("delivered", { input: (event) => text(field(event, "signedBy")) }, (tx, signedBy) => {
  ORDER.expect(tx, "paid", "refunding", "refunded", "refund refused");
  tx.unschedule("wait");
  tx.put("delivery", { signedBy });
  if (ORDER.of(tx) === "paid") return ORDER.enter(tx, "delivered");
  return ORDER.of(tx) === "refunded" ? ORDER.enter(tx, "delivered late") : ORDER.of(tx);
});

shop.command("cancel", { input: text, destinations }, (tx, why) => {
  ORDER.expect(tx, "held", "paid");
  tx.put("reason", why);
  const { item, count } = basket(tx.get("basket"));
  tx.send({ key: item, command: "take", input: -count });
  if (ORDER.of(tx) === "paid") {
    tx.cancel("book");
    tx.call({ destination: "payments", path: "/refunds", body: { order: tx.key }, handler: "refunded" });
  }
  return ORDER.enter(tx, ORDER.of(tx) === "paid" ? "refunding" : "unpaid");
});

shop.outcome("refunded", (tx, refund) => {
  const done = tx.get("delivery") === undefined ? "refunded" : "delivered late";
  ORDER.enter(tx, refund.state === "succeeded" ? done : "refund refused");
});

shop.query("state", (order) => ORDER.of(order)).query("stock", stock);

await serve(shop, { port: Number(process.env.PORT ?? 8080), token: readFileSync("worker-token", "utf8") });

function stock(records: Records): number {
  return records.get<number>("stock") ?? 10;
}

// These check the inputs. The `parse` of a library for schemas fits in their place.

function basket(value: unknown): { item: string; count: number } {
  return { item: text(field(value, "item")), count: integer(field(value, "count")) };
}

function field(value: unknown, name: string): unknown {
  assert(value instanceof Object && name in value, `${name} is missing`);
  return Reflect.get(value, name);
}

function text(value: unknown): string {
  assert(typeof value === "string", `${value} is not text`);
  return value;
}

function integer(value: unknown): number {
  assert(typeof value === "number" && Number.isSafeInteger(value), `${value} is not a whole number`);
  return value;
}
