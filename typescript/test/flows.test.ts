import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Application, type Missed, Refusal, Sandbox, State, type Transaction } from "../src/index.js";
import { emit, stored } from "../src/waiting.js";

const any = { input: () => null };
const ORDER = new State("order", "new");

/** The same numbers at each run. */
function randomFrom(seed: number): (below: number) => number {
  let state = seed + 1;
  return (below) => {
    state = (state * 48271) % 2147483647;
    return Math.floor(state / 64) % below;
  };
}

test("an expression has the times or the refusal that it has in Java", () => {
  const file = new URL("../../../testkit/src/test/resources/cron-times.txt", import.meta.url);
  for (const line of readFileSync(file, "utf8").match(/^[^#\n].*/gm) ?? assert.fail()) {
    const [cron = "", zone = "", start = "", expected = ""] = line.split("|").map((it) => it.trim());
    const app = new Application("shop");
    const schedule = app.schedule("s", {}, () => {});
    app.command("start", any, (tx) => schedule.start(tx, cron, zone, "RUN_ALL"));
    const next = (time: string) => new Sandbox(app, [], new Date(time)).command<string>("k", "start");
    if (/^\d/.test(expected)) {
      const times = expected.split(" ").map((it) => new Date(it).toISOString());
      assert.deepEqual([start, ...times.slice(0, -1)].map(next), times, line);
    } else {
      assert.throws(
        () => next(start),
        (it) => it instanceof Refusal && it.message.includes(expected),
        line,
      );
    }
  }
});

test("a series outlives refusals, and ends at once when it is stopped", () => {
  const runs: string[] = [];
  const app = new Application("shop");
  const renewal = app.schedule("renewal", {}, (_, due) => {
    runs.push(due.toISOString().slice(11, 16));
    throw Refusal.conflict("the card has expired");
  });
  app.command("start", { input: String }, (tx, zone) => renewal.start(tx, "0 * * * *", zone, "RUN_ONCE"));
  app.command("stop", any, (tx) => renewal.stop(tx));
  const shop = new Sandbox(app, [], new Date("2027-01-01T00:30Z"));

  assert.throws(() => shop.command("ann", "start", "Europe/Londn"), /Londn/);
  shop.command("ann", "start", "UTC");
  shop.advance("2h");
  shop.deliverMessages();
  shop.advance("1h");
  shop.command("ann", "stop");
  shop.deliverMessages();

  assert.deepEqual([runs, shop.timers()], [["01:00", "02:00"], []]);
});

/** One key's series, whose clock and records a test sets freely. */
function looseSeries() {
  const schedule = new Application("shop").schedule("renewal", {}, () => {});
  const records = new Map<string, unknown>();
  const runs: string[] = [];
  const at = (time: string) =>
    ({
      now: () => new Date(`2027-01-01T${time}Z`),
      get: (name: string) => records.get(name),
      put: (name: string, it: unknown) => records.set(name, it),
      send: ({ input }: { input: string }) => runs.push(input.slice(11, 16)),
      schedule() {},
    }) as unknown as Transaction;
  const start = (time: string, cron: string, missed: Missed = "RUN_ALL", zone = "UTC") =>
    schedule.start(at(time), cron, zone, missed).toISOString().slice(11, 16);
  const store = (cron: string, zone: string, next: string) =>
    records.set("~schedule/renewal", {
      cron,
      zone,
      missed: "RUN_ALL",
      since: "2026",
      next: `2027-01-01T${next}:00.000Z`,
    });
  return { start, store, records, runs, fire: (time: string) => schedule.fire(at(time)) };
}

test("a change never applies to times that have passed", () => {
  const { start } = looseSeries();
  start("00:30", "0 * * * *");

  for (const cron of ["* * * * *", "0 0 29 2 *"]) assert.throws(() => start("05:30", cron), /behind/);
  assert.throws(() => start("05:30", "0 * * * *", "RUN_ONCE"), /behind/);
  assert.equal(start("05:30", "0 * * * *"), "01:00");
  assert.equal(start("01:00:30", "* * * * *"), "01:00");
});

test("a time that has run is not next again after clocks go back", () => {
  const { start, fire } = looseSeries();
  start("00:30", "0 * * * *");
  fire("01:00");

  assert.equal(start("00:59", "0 * * * *"), "02:00");
});

test("a wall time runs once when its zone's rules change", () => {
  const { store, records, fire, runs } = looseSeries();
  store("0 6 * * *", "UTC", "05:00");
  records.set("~schedule/renewal/~wall", {
    zone: "UTC",
    next: { time: Date.parse("2027-01-01T05:00Z"), offset: 3_600_000 },
  });
  fire("05:00");
  fire("06:00");

  assert.deepEqual(runs, ["06:00"]);
});

test("the offset of a zone that the previous release has replaced moves no time", () => {
  const { start, store, fire, runs } = looseSeries();
  start("00:30", "0 7 * * *", "RUN_ALL", "Europe/Paris");
  store("0 6 * * *", "UTC", "06:00");
  fire("06:00");

  assert.deepEqual(runs, ["06:00"]);
});

test("a stored step or zone that is now refused still fires, and can be replaced", () => {
  const { start, store, fire, runs } = looseSeries();
  assert.throws(() => start("00:30", "0 * * * *", "RUN_ALL", "BST"), /BST can mean several zones/);
  store("*/90 * * * *", "BST", "01:00");
  fire("01:00");
  fire("02:00");

  assert.deepEqual([runs, start("02:10", "30 * * * *")], [["01:00", "02:00"], "02:30"]);
});

function orders(): Application {
  const app = new Application("shop");
  const saga = app.saga("order", (tx, refused) => ORDER.enter(tx, `undone [${refused}]`));
  const undo = (tx: Transaction) => {
    ORDER.enter(tx, "undoing");
    saga.undo(tx);
  };
  const delivery = app.signal<string>("delivery", {
    onValue: (tx, by) => {
      saga.commit(tx);
      ORDER.enter(tx, `signed by ${by}`);
    },
    onTimeout: undo,
  });
  const book = saga.step(
    "book",
    () => ({ destination: "bank", path: "/undo/book" }),
    (tx, { state }) => (state === "succeeded" ? delivery.await(tx, "3d") : undo(tx)),
  );
  const hold = saga.step(
    "hold",
    (_, { context }) => ({ destination: "bank", path: `/undo/${context}` }),
    (tx, { state }) => {
      if (state !== "succeeded") undo(tx);
      else if (saga.openSteps(tx) === 0) book.start(tx, { destination: "bank", path: "/book" });
    },
  );
  return app
    .command("place", any, (tx) => {
      for (const context of ["a", "b", "c"]) hold.start(tx, { destination: "bank", path: `/${context}`, context });
      ORDER.enter(tx, "open");
    })
    .command("scan", { input: String }, (tx, by) => delivery.give(tx, by))
    .command("cancel", any, (tx) => {
      ORDER.expect(tx, "open");
      delivery.cancel(tx);
      undo(tx);
    });
}

test("in every order of events, each success is kept or undone latest first", () => {
  const endings = new Set<string>();
  for (let seed = 0; seed < 300; seed++) {
    const random = randomFrom(seed);
    const shop = new Sandbox(orders(), ["bank"]);
    const [done, undone, refused]: [string[], string[], string[]] = [[], [], []];
    shop.command("k", "place");
    while (shop.effects().length + shop.timers().length > 0) {
      const choice = random(16);
      const effect = shop.effects()[random(shop.effects().length || 1)];
      if (choice === 0 && shop.records("k").order === "open") shop.command("k", "cancel");
      else if (choice < 3) shop.command("k", "scan", "Ada");
      else if (choice === 3 || effect === undefined) shop.advance("4d");
      else {
        const [, isUndo, what = ""] = /^(\/undo)?\/(.*)/.exec(effect.call?.path ?? "") ?? [];
        if (isUndo) undone.push(what);
        if (effect.isCancelled && random(2) === 0) effect.withdraw();
        else if (random(10) > 0) {
          if (!isUndo) done.push(what);
          effect.succeed();
        } else {
          if (isUndo) refused.push(what === "book" ? what : "hold");
          effect.refuse(402);
        }
      }
    }
    const state = String(shop.records("k").order);
    endings.add(state.replace(/\[.+]/, "[some]"));
    if (state === "signed by Ada") assert.deepEqual([done.length, undone], [4, []], `seed ${seed}`);
    else assert.deepEqual([state, undone], [`undone [${refused}]`, done.toReversed()], `seed ${seed}`);
    assert.doesNotMatch(Object.keys(shop.records("k")).join(), /~saga|~await/);
  }
  assert.deepEqual([...endings].sort(), ["signed by Ada", "undone []", "undone [some]"]);
});

test("a waiting call's own name covers its method and path, and one that an earlier release stored keeps its name", () => {
  const names: unknown[] = [];
  const call = ({ once }: { once: string }) => names.push(once);
  const tx = { actFor: () => {}, check: () => {}, call } as unknown as Transaction;
  const origin = "0/0/0/0/~run";

  for (const path of ["/paid", "/paid", "/cancelled"]) {
    emit(tx, stored(tx, { destination: "bus", path }, "heard", origin), "heard");
  }
  emit(tx, stored(tx, { destination: "bus", path: "/paid", method: "DELETE" }, "heard", origin), "heard");
  emit(tx, { effect: { destination: "bus", path: "/paid" }, origin }, "heard");

  assert.equal(names[0], names[1]);
  assert.notEqual(names[0], names[3]);
  assert.notEqual(names[0], names[2]);
  assert.equal(names[4], "~run");
});

function shopWithNames(): { shop: Sandbox; heard: string[] } {
  const app = new Application("shop");
  const heard: string[] = [];
  const events = app.sequence("events", (_, { context }) => heard.push(context));
  const saga = app.saga("order", (tx, refused) => tx.put("refused", refused));
  const step = saga.step(
    "hold",
    () => ({ destination: "bus", path: "/free", once: "a" }),
    () => {},
  );
  const publish = (tx: Transaction, once: string) =>
    events.emit(tx, { destination: "bus", path: `/${once}`, once, context: once });
  app
    .command("publish", { input: String }, publish)
    .command("publish with no mark", { input: String }, (tx, once) => {
      publish(tx, once);
      tx.delete(`~once/${once}`);
    })
    .command("call", { input: String }, (tx, once) => tx.call({ destination: "bus", path: "/direct", once }))
    .command("ask", { input: String }, (tx, once) => tx.hasEmitted(once))
    .command("hold", any, (tx) => step.start(tx, { destination: "bus", path: "/hold" }))
    .command("undo", any, (tx) => saga.undo(tx))
    .command("commit", any, (tx) => saga.commit(tx));
  return { shop: new Sandbox(app, ["bus"]), heard };
}

test("a queued call's once name is taken, so no call is dropped", () => {
  const { shop, heard } = shopWithNames();

  for (const name of ["a", "b", "c"]) shop.command("k", "publish", name);
  for (const name of ["a", "b"]) {
    assert.equal(shop.command("k", "ask", name), true);
    assert.throws(() => shop.command("k", "publish", name), { status: 409 });
    assert.throws(() => shop.command("k", "call", name), { status: 409 });
  }
  for (const path of ["/a", "/b", "/c"]) shop.call("bus", path).succeed();

  assert.deepEqual([heard, shop.effects(), shop.records("k")], [["a", "b", "c"], [], {}]);
});

test("a queue from before marks drops its spent calls a few in each run", () => {
  const { shop, heard } = shopWithNames();

  for (const name of ["a", ...Array(70).fill("b"), "c"]) shop.command("k", "publish with no mark", name);
  for (const path of ["/a", "/b"]) shop.call("bus", path).succeed();
  assert.ok(Object.keys(shop.records("k")).length > 50);
  shop.deliverMessages();
  shop.call("bus", "/c").succeed();

  assert.deepEqual([heard, shop.effects(), shop.records("k")], [["a", "b", "c"], [], {}]);
});

test("an undo watches its once name until its turn or a commit, and is reported if that name was taken", () => {
  for (const end of ["undo", "commit"]) {
    const { shop } = shopWithNames();

    shop.command("k", "hold");
    shop.call("bus", "/hold").succeed();
    assert.equal(shop.records("k")["~once/a"], 2);
    shop.command("k", "call", "a");
    shop.call("bus", "/direct").succeed();
    shop.command("k", end);

    assert.deepEqual([shop.effects(), shop.records("k")], [[], end === "undo" ? { refused: ["hold"] } : {}]);
  }
});

test("a key's note names its listed state, and a purge leaves nothing", () => {
  const app = new Application("shop").history("9d").list(ORDER, "held", "paid");
  app
    .command("enter", { input: String }, (tx, state) => ORDER.enter(tx, state))
    .command("forget", any, (tx) => tx.purge());
  const shop = new Sandbox(app, [], new Date(35));
  const notes = ["held", "held", "paid", "done", "held"].map((state) => {
    shop.command("k", "enter", state);
    shop.advance("1ms");
    return shop.records("k")["~lists"];
  });
  shop.command("k", "forget");

  assert.deepEqual(notes, ["held/00000000z/", "held/00000000z/", "paid/000000011/", undefined, "held/000000013/"]);
  assert.deepEqual(shop.records("k"), {});
});

test("a run that lists a state which it has not written stores it again, with no lifetime", () => {
  const PARCEL = new State("parcel", "none");
  const app = new Application("shop").list(ORDER, "paid").list(PARCEL, "sent");
  app.command("send", any, (tx) => PARCEL.enter(tx, "sent"));
  const transactOf = (name: string, records: object) => {
    const question = { app: "shop", kind: "command", name, key: "k", origin: "o", now: 1 };
    const { put, lifetimes } = JSON.parse(app.answer(JSON.stringify({ ...question, records }))).transact;
    return [put.order, lifetimes];
  };

  assert.deepEqual(transactOf("~relist", { order: "paid" }), ["paid", {}]);
  assert.deepEqual(transactOf("~relist", { order: "paid", "~lists": "paid/000000001/" }), ["paid", {}]);
  assert.deepEqual(transactOf("send", { order: "paid" }), ["paid", {}]);
  assert.deepEqual(transactOf("~relist", { order: "done" }), [undefined, {}]);
});

test("a sandbox keeps a node's rules for once, events, internal commands and failed runs", () => {
  const app = new Application("shop")
    .command("refund", { input: String }, (tx, destination) => {
      tx.put("count", (tx.get<number>("count") ?? 0) + 1);
      tx.call({ destination, once: "refund", name: "it" });
    })
    .command("cancel", any, (tx) => tx.cancel("it"))
    .internal("note", any, (tx) => tx.put("notes", (tx.get<number>("notes") ?? 0) + 1));
  const shop = new Sandbox(app, ["bank"]);

  assert.throws(() => shop.command("k", "refund", "bnak"), /no destination named bnak/);
  shop.command("k", "refund", "bank");
  assert.throws(() => shop.command("k", "refund", "bank"), Refusal);
  assert.throws(() => shop.call("bank", "").withdraw(), /only a call that is cancelled/);
  shop.command("k", "cancel");
  shop.call("bank", "").withdraw();
  shop.command("k", "refund", "bank");
  assert.throws(() => shop.command("k", "note"), /an internal command/);
  for (const id of ["1", "1", "2"]) shop.event("k", "note", id, {});

  assert.deepEqual(shop.records("k"), { count: 2, notes: 2 });
});
