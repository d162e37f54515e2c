import assert from "node:assert/strict";
import { test } from "node:test";
import { Application, type Records, Sandbox, State } from "../src/index.js";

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

/** Answers a booking as a node would, and returns what its undo and a later query read. */
function readsOfAnswer(answer: object): unknown[] {
  const reads: unknown[] = [];
  const app = new Application("shop");
  const order = app.workflow<true>(new State("order", "new"), { done: "paid", stuck: "stuck" });
  const read = (records: Records) => reads.push(order.resultOf(records, "booking"));
  order.step(
    "booking",
    () => ({ destination: "bank" }),
    (tx) => ({ destination: "bank", body: read(tx) }),
  );
  app.command("place", { input: String }, (tx) => order.start(tx, true)).query("read", read);
  const given = (line: string) => app.answer(line.replaceAll('"body":"?"', JSON.stringify(answer).slice(1, -1)));
  const shop = new Sandbox({ name: "shop", answer: given } as unknown as Application, ["bank"]);
  shop.command("k", "place");
  shop.call("bank", "").succeed("?");
  shop.query("k", "read");
  return reads;
}

test("an answer that is not JSON is kept, and one that was cut is not taken for the whole", () => {
  assert.deepEqual(readsOfAnswer({ text: "BK-417" }), ["BK-417", "BK-417"]);
  assert.deepEqual(readsOfAnswer({ text: "?", base64: "/w==" }), [Buffer.of(255), Buffer.of(255)]);
  assert.throws(() => readsOfAnswer({ text: '{"id":', truncated: true }), /was cut short/);
});

/** Refuses the first of some items, and returns the item that a retry gives to code that lists others. */
function retried(first: unknown[], later: unknown[]): unknown {
  let items = first;
  const given: unknown[] = [];
  const app = new Application("shop");
  const order = app.workflow<true>(new State("order", "new"), { done: "paid", stuck: "stuck" });
  const pay = (_: unknown, item: unknown) => ({ destination: "bank", body: given.push(item) });
  order.each("paying", () => items, pay, "unpaid");
  app.command("place", { input: String }, (tx) => order.start(tx, true));
  app.command("retry", { input: String }, (tx) => order.retry(tx));
  const shop = new Sandbox(app, ["bank"]);
  shop.command("k", "place");
  for (const [place, effect] of shop.effects().entries()) place === 0 ? effect.refuse(402) : effect.succeed();
  items = later;
  shop.command("k", "retry");
  assert.equal(given.length, first.length + 1);
  return given.at(-1);
}

test("an item that no record can hold is found by its value, or fails the run", () => {
  const [ann, bob] = [new Date(1), new Date(2)].map((at) => ({ at, tags: new Set(["x", "y"]) }));
  assert.deepEqual(retried([ann, bob], [bob, { tags: new Set(["y", "x"]), at: new Date(1) }]), ann);
  assert.throws(() => retried([ann, bob], [bob]), /no longer gives an item/);
  assert.equal(retried(["a".repeat(10_000)], []), "a".repeat(10_000));
  const [long, other] = ["a", "b"].map((it) => it.repeat(100_000));
  assert.equal(retried([long, other], [other, long]), long);
});

test("a stored item is not given to code that expects other fields", () => {
  assert.deepEqual(retried([{ to: "ann", cents: 1 }], [{ to: "bob" }]), { to: "ann", cents: 1 });
  assert.throws(() => retried([{ to: "ann", cents: 1 }], [{ to: "ann", amount: 1 }]), /no longer gives an item/);
});

test("an item that is still listed is given itself, and no copy changes a bigint", () => {
  const [hotel, flight] = [{ kind: "hotel" }, { kind: "flight", note: undefined }];
  assert.equal(retried([hotel, flight], [flight, hotel]), hotel);
  assert.equal(retried([flight, hotel], [hotel, flight]), flight);
  assert.deepEqual(retried([{ cents: 1n }], [{ cents: 1n }]), { cents: 1n });
  assert.throws(() => retried([{ cents: 1n }], []), /no longer gives an item/);
});

test("an item may be filtered out though the others have more fields", () => {
  const [ann, bob] = [{ to: "ann" }, { to: "bob", memo: "eggs" }];
  assert.deepEqual(retried([ann, bob], [bob]), ann);
});

test("undoing keeps the value that ended a wait", () => {
  const app = new Application("shop");
  const order = app.workflow<true>(new State("order", "new"), { done: "paid", stuck: "stuck" });
  const bid = order.await<string>("bidding", "1d");
  order.step(
    "charging",
    () => ({ destination: "bank", path: "/charge" }),
    (tx) => ({ destination: "bank", path: `/refund/${order.resultOf(tx, "bidding")}` }),
  );
  app.command("place", { input: String }, (tx) => order.start(tx, true));
  app.command("bid", { input: String }, (tx, who) => bid.give(tx, who));
  app.command("cancel", { input: String }, (tx) => order.cancel(tx));
  const shop = new Sandbox(app, ["bank"]);
  shop.command("k", "place");
  for (const who of ["ann", "bob"]) shop.command("k", "bid", who);
  shop.command("k", "cancel");
  shop.call("bank", "/charge").succeed();
  shop.call("bank", "/refund/ann").succeed();

  assert.deepEqual(shop.effects(), []);
});

test("a listener does not hear of a stage that an earlier one has cancelled", () => {
  const app = new Application("shop");
  const order = app.workflow<true>(new State("order", "new"), { done: "paid", stuck: "stuck" });
  const states: string[] = [];
  order.await("shipping", "1d");
  order.onEntered((tx, state) => state === "shipping" && order.cancel(tx));
  order.onEntered((_, state) => states.push(state));
  app.command("place", { input: String }, (tx) => order.start(tx, true));
  new Sandbox(app).command("k", "place");

  assert.deepEqual(states, ["cancelling", "cancelled"]);
});
