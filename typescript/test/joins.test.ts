import assert from "node:assert/strict";
import { test } from "node:test";
import { Application, type JoinedOutcome, Sandbox, type Transaction } from "../src/index.js";

const any = { input: () => null };
const bank = (path: string) => ({ destination: "bank", path });
const three = [bank("/0"), bank("/1"), bank("/2")];

function note(tx: Transaction, what: string, ...outcomes: JoinedOutcome[]): void {
  const line = [what, ...outcomes.map((it) => `${it.context}${it.index}:${it.status}`)].join(" ");
  tx.put("heard", [...(tx.get<string[]>("heard") ?? []), line]);
}

function shop(): Sandbox {
  const app = new Application("shop");
  const eager = app.join(
    "eager",
    (tx, all) => note(tx, "all", ...all),
    (tx, one) => note(tx, "one", one),
  );
  const patient = app.join("patient", (tx, all) => note(tx, "all", ...all));
  const saga = app.saga("trip", (tx) => note(tx, "undone"));
  const step = saga.step(
    "hold",
    (_, { context }) => bank(`/undo/${context}`),
    (tx, { state }) => state === "succeeded" || saga.undo(tx),
  );
  const steps = saga.join("holds", (tx, all) => note(tx, "all", ...all));
  app
    .command("eager", any, (tx) => eager.emit(tx, three, "c"))
    .command("patient", any, (tx) => patient.emit(tx, three, "c"))
    .command("undo", any, (tx) => saga.undo(tx))
    .command("steps", any, (tx) =>
      steps.start(
        tx,
        three.map((it, index) => step.with({ ...it, context: `s${index}` })),
      ),
    );
  return new Sandbox(app, ["bank"]);
}

function answer(box: Sandbox, ...paths: string[]): unknown {
  for (const path of paths) {
    if (path.endsWith("!")) box.call("bank", path.slice(0, -1)).refuse(402);
    else box.call("bank", path).succeed();
  }
  return box.records("k").heard;
}

test("a join's handler runs once, with the outcomes in order", () => {
  const box = shop();
  box.command("k", "eager");
  assert.equal(answer(box, "/2", "/0"), undefined);
  assert.deepEqual(answer(box, "/1"), ["all c0:200 c1:200 c2:200"]);
});

test("a failure breaks a join at once, unless it waits for all", () => {
  const box = shop();
  box.command("k", "eager");
  assert.deepEqual(answer(box, "/0", "/2!"), ["one c2:402", "one c0:200"]);
  assert.deepEqual(answer(box, "/1"), ["one c2:402", "one c0:200", "one c1:200"]);

  const other = shop();
  other.command("k", "patient");
  assert.equal(answer(other, "/0", "/2!"), undefined);
  assert.deepEqual(answer(other, "/1"), ["all c0:200 c1:200 c2:402"]);
});

test("joined steps are undone whether they all succeed or one fails", () => {
  const box = shop();
  box.command("k", "steps");
  assert.deepEqual(answer(box, "/1", "/0", "/2"), ["all s00:200 s11:200 s22:200"]);
  box.command("k", "undo");
  answer(box, "/undo/s2", "/undo/s1", "/undo/s0");
  assert.deepEqual(box.records("k"), { heard: ["all s00:200 s11:200 s22:200", "undone"] });

  const other = shop();
  other.command("k", "steps");
  answer(other, "/1", "/0!");
  assert.ok(other.call("bank", "/2").isCancelled);
  assert.deepEqual(answer(other, "/2", "/undo/s2", "/undo/s1"), ["undone"]);
});

test("what a broken join's handler stores or joins is named by its outcome, whichever run has that", () => {
  const app = new Application("shop");
  const inner = app.join("inner", () => {});
  const note = (tx: Transaction, { index }: JoinedOutcome) => {
    tx.put(`origin${index}`, tx.newOrigin());
    inner.emit(tx, [bank("/undo")]);
  };
  app.join("outer", () => {}, note);
  const run = (origin: string, ...indexes: number[]) => {
    const outcomes = indexes.map((index) => ({ index, context: "", outcome: { state: "refused", status: 402 } }));
    const question = { app: "shop", kind: "outcome", name: "~join/outer", key: "k", input: {}, records: {}, origin };
    return app.answer(JSON.stringify({ ...question, joined: { isWhole: false, outcomes } }));
  };

  for (const answer of [run("0/0/0/0/~j.of0.0", 0, 1), run("0/0/0/0/~j.of1.0", 1)]) {
    assert.match(answer, /"origin1":"0\/0\/0\/0\/~j\.of1\.0"/);
    assert.match(answer, /"turn":1,/);
  }
});

test("no run returns to an outcome that has named something", () => {
  const app = new Application("shop").command("return", any, (tx) => {
    tx.turnTo(0);
    tx.newOrigin();
    tx.turnTo(1);
    assert.throws(() => tx.turnTo(0), /would repeat/);
    return "refused";
  });
  assert.equal(new Sandbox(app).command("k", "return", null), "refused");
});
