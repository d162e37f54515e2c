import assert from "node:assert/strict";
import { test } from "node:test";
import { Application, type Outcome, Refusal, Sandbox, type Transaction } from "../src/index.js";

const call = (path: string) => ({ destination: "bus", path });

/** A key with a sequence and a saga, whose handlers a test writes in place. */
function shop() {
  const app = new Application("shop").history("1d");
  const it = {
    app,
    seen: [] as unknown[],
    command: (_: Transaction): unknown => null,
    onEvent: (_: Transaction, __: Outcome): unknown => null,
    once: undefined as string | undefined,
  };
  const events = app.sequence("events", (tx, outcome) => void (outcome.context === "head" || it.onEvent(tx, outcome)));
  const saga = app.saga("trip", (_, refused) => void it.seen.push(`${refused.length} refused`));
  const step = saga.step(
    "book",
    () => ({ ...call("/undo"), ...(it.once && { once: it.once }) }),
    (tx) => it.seen.push(saga.openSteps(tx)),
  );
  app.command("run", { input: () => null }, (tx) => void it.command(tx));
  const box = new Sandbox(app, ["bus"]);
  const run = (...steps: ((tx: Transaction) => unknown)[]) => {
    it.command = (tx) => steps.map((each) => each(tx));
    box.command("k", "run");
  };
  /** Answers the newest call first, so that nothing but the libraries keeps the order. Returns the paths. */
  const settle = () => {
    const paths: (string | undefined)[] = [];
    for (let next = box.effects().at(-1); next !== undefined; next = box.effects().at(-1)) {
      paths.push(next.call?.path);
      next.succeed();
    }
    return paths.filter((path) => path !== "/head");
  };
  const emit = (path: string) => (tx: Transaction) => events.emit(tx, { ...call(path), context: path.slice(1) });
  return Object.assign(it, { events, saga, step, box, run, settle, emit });
}

const purge = (tx: Transaction) => tx.purge();

for (const isBusy of [false, true]) {
  const queue = isBusy ? "a busy queue" : "an idle queue";
  const begin = () => {
    const it = shop();
    if (isBusy) it.run(it.emit("/head"));
    return it;
  };

  test(`with ${queue}, what a run emits before its purge leaves in order`, () => {
    const { run, emit, settle } = begin();
    run(emit("/closed"), purge, emit("/erased"), purge);
    run(emit("/paid"), emit("/refunded"));
    assert.deepEqual(settle(), ["/closed", "/erased", "/paid", "/refunded"]);
  });

  test(`with ${queue}, a call is in the line of the run that queued it`, () => {
    const { run, emit, settle, box } = begin();
    run(emit("/event"));
    settle();
    const lines = Object.values(box.records("k")).filter((it) => JSON.stringify(it).includes('"/event"'));
    assert.deepEqual(
      lines.map((it) => (it as { cause: string }).cause),
      ["client"],
    );
  });

  test(`with ${queue}, a context with half an emoji is refused at once`, () => {
    const { run, events } = begin();
    assert.throws(() => run((tx) => events.emit(tx, { ...call("/event"), context: "\ud83d" })), Refusal);
  });

  test(`with ${queue}, a handler may emit 64 effects of its own`, () => {
    const it = shop();
    it.onEvent = (tx, { context }) => context === "first" && Array.from({ length: 64 }, () => tx.call(call("/own")));
    it.run(it.emit("/first"), ...(isBusy ? [it.emit("/second")] : []));
    assert.equal(it.settle().length, isBusy ? 66 : 65);
  });
}

test("a purge in a sequence's handler erases the call whose turn had come", () => {
  const it = shop();
  it.onEvent = purge;
  it.run(it.emit("/forget"), it.emit("/address"));
  assert.deepEqual(it.settle(), ["/forget"]);
});

test("a purge by a broken join's failure ends the handing on of its outcomes", () => {
  const app = new Application("shop");
  const onOutcome = (tx: Transaction, { state }: Outcome) => (state === "succeeded" ? tx.put("name", 1) : tx.purge());
  const join = app.join("checks", () => {}, onOutcome);
  const saga = app.saga("trip", () => {});
  const step = saga.step("book", () => call("/undo"), onOutcome);
  const steps = saga.join("both", () => {});
  const both = [call("/yes"), call("/no")];
  app.command("join", { input: () => null }, (tx) => join.emit(tx, both));
  app.command("steps", { input: () => null }, (tx) => steps.start(tx, both.map(step.with)));
  for (const command of ["join", "steps"]) {
    const box = new Sandbox(app, ["bus"]);
    box.command("k", command);
    box.call("bus", "/yes").succeed();
    box.call("bus", "/no").refuse(402);
    assert.deepEqual(box.records("k"), {});
  }
});

test("half an emoji that an earlier release let be queued holds nothing up", () => {
  const { run, emit, settle } = shop();
  run(emit("/first"), emit("/second"), (tx) => {
    const stored = tx.get<{ effect: object }>("~sequence/events/0") ?? assert.fail();
    tx.put("~sequence/events/0", { ...stored, effect: { ...stored.effect, context: "\ud83d" } });
  });
  assert.deepEqual(settle(), ["/first", "/second"]);
});

test("a step that outlasts its run's purge is counted", () => {
  const { run, step, settle, seen } = shop();
  run((tx) => step.start(tx, call("/before")), purge);
  run((tx) => step.start(tx, call("/after")));
  settle();
  assert.deepEqual(seen, [1, 0]);
});

test("an undo that outlasts its run's purge moves no later saga", () => {
  const { run, step, saga, settle, seen } = shop();
  run((tx) => step.start(tx, call("/book")));
  settle();
  run((tx) => saga.undo(tx), purge);
  run((tx) => step.start(tx, call("/again")));
  assert.deepEqual(
    [settle(), seen],
    [
      ["/again", "/undo"],
      [0, 0],
    ],
  );
});

test("a saga passes over 200 spent undos within the 64 runs that a node allows", () => {
  const it = shop();
  it.once = "undo";
  for (let i = 0; i < 201; i++) it.run((tx) => it.step.start(tx, call("/book")));
  it.settle();
  it.run((tx) => it.saga.undo(tx));

  // As a node does, show it only what its earlier runs have asked for.
  const all = it.box.records("k");
  const question = {
    app: "shop",
    kind: "outcome",
    name: "~saga/trip",
    key: "k",
    context: "book",
    origin: "0/0/0/0/~a.0",
  };
  let records = {};
  let emitted: string[] = [];
  for (let runs = 1; ; runs++) {
    assert.ok(runs <= 64);
    const line = JSON.stringify({ ...question, input: { state: "succeeded" }, records, emitted });
    const { read, asked = [] } = JSON.parse(it.app.answer(line)) as { read: string[]; asked?: string[] };
    const unseen = read.filter((name) => name in all && !(name in records));
    if (unseen.length === 0 && asked.every((name) => name !== "undo" || emitted.length > 0)) break;
    records = { ...records, ...Object.fromEntries(unseen.map((name) => [name, all[name]])) };
    emitted = asked.includes("undo") ? ["undo"] : emitted;
  }
  assert.equal(it.seen.at(-1), "200 refused");
});
