import assert from "node:assert/strict";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { Application, Refusal, serve, type Transaction } from "../src/index.js";

const QUESTION = { app: "shop", kind: "command", name: "run", key: "ann", input: {}, records: { order: { n: 1 } } };

function appWith(handler: (tx: Transaction) => unknown): Application {
  return new Application("shop").command("run", { input: (value) => value }, handler);
}

function answerOf(handler: (tx: Transaction) => unknown) {
  return JSON.parse(appWith(handler).answer(JSON.stringify(QUESTION)));
}

test("an object that changes later changes no record", () => {
  const answer = answerOf((tx) => {
    const order = tx.get<{ n: number }>("order") ?? assert.fail();
    tx.put("copy", order);
    order.n++;
    return [tx.get("order"), tx.get("copy"), tx.get("constructor") ?? null];
  });
  assert.deepEqual(answer.reply, [{ n: 1 }, { n: 1 }, null]);
  assert.deepEqual(answer.transact.put, { copy: { n: 1 } });
  assert.deepEqual(answer.read, ["order", "constructor"]);
});

test("a refusal names what was read, and decides nothing", () => {
  const answer = answerOf((tx) => {
    tx.put("a", tx.get("absent") ?? 1);
    throw Refusal.notFound("no");
  });
  assert.deepEqual(answer, { read: ["absent"], refusal: { status: 404, detail: "no" } });
});

test("a cancel covers only the calls before it", () => {
  const { effects } = answerOf((tx) => {
    tx.call({ destination: "courier", name: "book" });
    tx.cancel("book");
    tx.call({ destination: "courier", name: "book" });
  }).transact;
  assert.deepEqual([effects[0].call.notAfter, effects[1].call.notAfter], ["1970-01-01T00:00:00.000Z", undefined]);
});

test("hasEmitted knows the primary's names and this run's, and lists what it asked", () => {
  const app = appWith((tx) => {
    tx.call({ destination: "bank", once: "own" });
    return ["own", "taken", "free"].map((name) => tx.hasEmitted(name));
  });
  const answer = JSON.parse(app.answer(JSON.stringify({ ...QUESTION, emitted: ["taken"] })));
  assert.deepEqual(answer.reply, [true, true, false]);
  assert.deepEqual(answer.asked, ["taken", "free"]);
  assert.equal(answer.transact.effects[0].call.once, "own");
});

test("mistakes fail the run, and name the cure", () => {
  const mistakes: [(tx: Transaction) => unknown, RegExp][] = [
    [(tx) => tx.put("a", { at: new Date() }), /the field at is a Date/],
    [(tx) => tx.schedule("t", "1s", "misspelt"), /shop has no command named misspelt/],
    [(tx) => tx.call({ destination: "pay", handler: "misspelt" }), /no outcome handler named misspelt/],
    [async (tx) => tx.put("a", await Promise.resolve(1)), /cannot be async/],
  ];
  for (const [handler, words] of mistakes) assert.match(answerOf(handler).failure.detail, words);
  assert.equal(answerOf((tx) => assert.throws(() => tx.now())).failure.kind, "time");
});

test("a worker runs nothing for a caller without one of its tokens", async (context) => {
  let runs = 0;
  const server = await serve(
    appWith(() => ++runs),
    { token: ["old\n", "new"], port: 0 },
  );
  context.after(() => server.close().closeAllConnections());
  const statuses: number[] = [];
  for (const authorization of ["", "Bearer other", "Bearer old", "Bearer new"]) {
    const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
    statuses.push(
      (await fetch(url, { method: "POST", headers: { authorization }, body: JSON.stringify(QUESTION) })).status,
    );
  }
  assert.deepEqual([statuses, runs], [[401, 401, 200, 200], 2]);
});

test("a purge hides the stored records, and drops the writes and timers before it", () => {
  const { transact } = answerOf((tx) => {
    tx.put("before", 1, "1d");
    tx.schedule("t", "1s", "run");
    tx.purge();
    tx.put("after", tx.get("order") ?? "gone");
  });
  assert.deepEqual(
    [transact.purge, transact.put, transact.lifetimes, transact.schedule],
    [true, { after: "gone" }, {}, {}],
  );
});
