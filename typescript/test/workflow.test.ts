import assert from "node:assert/strict";
import { test } from "node:test";
import { Application, Sandbox, State } from "../src/index.js";

function placed(...items: string[]) {
  const call = (path: string) => ({ destination: "bank", path: `/${path}` });
  const each = (verb: string) => (_: unknown, item: string) => call(`${verb}/${item}`);
  const app = new Application("shop").history("1d");
  const order = app.workflow<string[]>(new State("order", "new"), { done: "paid", stuck: "stuck" });
  order.step(
    "holding",
    () => call("hold"),
    (tx) => call(`void/${order.resultOf(tx, "holding")}`),
  );
  order.each("taking", (all) => all, each("take"), each("put"));
  const scan = order.await<string>("shipping", "3d");
  order.each("paying", (all) => all, each("pay"), "unpaid");
  const states: string[] = [];
  order.onEntered((_, state) => states.push(state));
  app.command("place", { input: String }, (tx) => order.start(tx, items));
  app.command("scan", { input: String }, (tx, by) => scan.give(tx, by));
  app.command("cancel", { input: String }, (tx) => order.cancel(tx));
  app.command("retry", { input: String }, (tx) => order.retry(tx));
  const shop = new Sandbox(app, ["bank"]);
  shop.command("k", "place");
  shop.call("bank", "/hold").succeed(7);
  const succeed = (...paths: string[]) => {
    for (const path of paths) shop.call("bank", `/${path}`).succeed();
  };
  return { shop, states, succeed };
}

test("a final stage cannot be cancelled, and retries only what was refused", () => {
  const { shop, states, succeed } = placed("a", "b", "c");
  shop.command("k", "scan");
  succeed("take/c", "take/a", "take/b", "pay/a");
  shop.call("bank", "/pay/b").refuse(402);
  for (const command of ["retry", "cancel", "place"]) assert.throws(() => shop.command("k", command), /is paying/);
  succeed("pay/c");
  shop.command("k", "retry");
  succeed("pay/b");

  assert.deepEqual(shop.effects(), []);
  assert.deepEqual(states, ["holding", "taking", "shipping", "paying", "unpaid", "paying", "paid"]);
});

test("a refused item undoes the others, even if they answer later", () => {
  const { shop, states, succeed } = placed("a", "b", "c");
  succeed("take/a");
  shop.call("bank", "/take/b").refuse(409);
  succeed("take/c", "put/c", "put/a", "void/7");

  assert.deepEqual([shop.effects(), states], [[], ["holding", "taking", "cancelling", "cancelled"]]);
});

test("a wait that times out undoes all, and a refused undo is not called cancelled", () => {
  const { shop, states } = placed();
  shop.advance("4d");
  shop.command("k", "scan");
  shop.call("bank", "/void/7").refuse(402);

  assert.deepEqual([shop.effects(), states], [[], ["holding", "taking", "shipping", "cancelling", "stuck"]]);
});

test("a history has a line for each outcome of a join, and what its run did comes last", () => {
  const { shop, succeed } = placed("a", "b");
  succeed("take/b", "take/a");

  const last = Object.entries(shop.records("k")).findLast(([name]) => name.startsWith("~h/"));
  const { lines } = (last?.[1] ?? {}) as { lines: { context: string; did: string[][] }[] };
  assert.deepEqual(
    lines.map((it) => [it.context, it.did[0]]),
    [
      ["", undefined],
      ["", ["state", "order", "shipping"]],
    ],
  );
});
