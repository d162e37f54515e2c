import assert from "node:assert/strict";
import { test } from "node:test";
import { Application, Sandbox, State } from "../src/index.js";

const any = { input: () => null };

/** What a primary gets for one run of the application `shop`. */
function answerOf(app: Application, question: object) {
  const run = { app: "shop", key: "ann", records: {}, origin: "0/0/0/0/name", now: "2027-01-01T00:00:00Z" };
  return JSON.parse(app.answer(JSON.stringify({ ...run, ...question })));
}

test("overdue timers keep the order of their times", () => {
  const app = new Application("shop").command("catch-up", any, (tx) => {
    tx.schedule("close", new Date(+tx.now() - 30_000), "catch-up");
    tx.schedule("open", new Date(+tx.now() - 60_000), "catch-up");
  });
  const shop = new Sandbox(app);
  shop.command("ann", "catch-up");

  assert.deepEqual(
    shop.timers().map((it) => it.name),
    ["open", "close"],
  );
});

test("a client gets 404 from an internal command, whatever its input", () => {
  const app = new Application("shop").internal("close", { input: () => assert.fail("a secret rule") }, () => {});

  assert.equal(answerOf(app, { kind: "command", name: "close", input: 1, cause: "client" }).failure.kind, "missing");
});

test("a listing does not ask whether its made-up key has a history", () => {
  const app = new Application("shop").history("1d", { keys: () => assert.fail() }).list(new State("o", "new"), "paid");

  assert.deepEqual(answerOf(app, { kind: "query", name: "~tracking", key: "~", input: {} }).reply.lists, ["paid"]);
});

test("a history has the answer as it came, whatever its handler does to it", () => {
  const app = new Application("shop").history("1d").outcome("paid", (_, { body }) => {
    Object.assign(body as object, { card: "4242" });
  });
  const input = { state: "succeeded", status: 200, body: { id: "ch_1" } };

  const { transact } = answerOf(app, { kind: "outcome", name: "paid", input, context: "" });

  assert.equal(transact.put["~h/+"].answer, '{"id":"ch_1"}');
});
