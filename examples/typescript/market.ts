// The tutorial's order flow. Each order is a key, and so is each item's stock.
import assert from "node:assert";
import { readFileSync } from "node:fs";
import { type Action, Application, type Duration, type Records, Refusal, State, serve } from "@semel/sdk";

type Basket = ReturnType<typeof basket>;
type Item = ReturnType<typeof item>;

const destinations = ["psp", "courier", "bus"];
const ORDER = new State("order", "new");
const market = new Application("market")
  .history("90d", { keys: (key) => !key.startsWith("sku:") })
  .list(ORDER, "shipping", "capture-failed", "needs-staff");

const order = market.workflow<Basket>(ORDER, { done: "paid", stuck: "needs-staff", destinations });
order.step("authorising", (tx, basket) => request(tx, "psp", "/authorisations", basket), call("psp", "/voids"));
order.each("reserving", (basket) => basket.items, take(1), take(-1));
order.step("booking", call("courier", "/bookings"), call("courier", "/cancellations"));
const delivery = order.await<string>("shipping", (process.env.PATIENCE ?? "2m") as Duration);
order.step("capturing", call("psp", "/captures"), "capture-failed");
order.each(
  "paying",
  (basket) => basket.items,
  (tx, item) => request(tx, "psp", "/payouts", item),
  "needs-staff",
);

const events = market.sequence("events", () => {});
order.onEntered((tx, state) => events.emit(tx, request(tx, "bus", `/events/${state}`, state)));

market.command("place", { input: basket, destinations }, (tx, basket) => order.start(tx, basket));
market.command("cancel", { input: String, destinations }, (tx) => order.cancel(tx));
market.command("retry", { input: String, destinations }, (tx) => order.retry(tx));
market.internal("scan", { input: (scan) => text(field(scan, "signedBy")), destinations }, (tx, signedBy) =>
  delivery.give(tx, signedBy),
);
market.internal("take", { input: integer }, (tx, count) => {
  if (stock(tx) < count) throw Refusal.conflict("sold out");
  tx.put("stock", stock(tx) - count);
  return stock(tx);
});
market.query("state", (records) => ORDER.of(records)).query("stock", stock);

await serve(market, { port: Number(process.env.PORT ?? 8080), token: readFileSync("worker-token", "utf8") });

function stock(sku: Records): number {
  return sku.get<number>("stock") ?? 100;
}

function take(sign: number): Action<Item> {
  return (_, item) => ({ key: `sku:${item.sku}`, command: "take", input: sign * item.count });
}

function call(destination: string, path: string): Action<Basket> {
  return (tx, basket) => request(tx, destination, path, basket.items);
}

function request({ key }: Records, destination: string, path: string, what: unknown) {
  return { destination, path, body: { order: key, what } };
}

// These check the inputs. The `parse` of a library for schemas fits in their place.

function basket(value: unknown) {
  const items = field(value, "items");
  assert(Array.isArray(items) && items.length >= 1 && items.length <= 30, "order 1 to 30 items");
  return { card: text(field(value, "card")), items: items.map(item) };
}

function item(value: unknown) {
  const [count, cents] = [integer(field(value, "count")), integer(field(value, "cents"))];
  assert(count >= 1, "order at least one");
  assert(cents >= 0, "no price is negative");
  return { sku: text(field(value, "sku")), count, seller: text(field(value, "seller")), cents };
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
