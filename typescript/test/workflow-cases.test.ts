import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Refusal } from "../src/index.js";
import { Order } from "./staged-shop.js";

const SHUFFLES = 5;
/** As many as an order of workflow-deployments.txt takes, if it is retried twice. */
const STEPS = 16;

function read(name: string): string {
  return readFileSync(new URL(`../../../testkit/src/test/resources/${name}`, import.meta.url), "utf8").trimEnd();
}

for (const text of read("workflow-cases.txt").split("\n\n= ").slice(1)) {
  const [title = "", ...lines] = text.split("\n");
  test(title, () => {
    for (let seed = 0; seed < SHUFFLES; seed++) {
      const order = new Order(seed);
      for (const line of lines) {
        const [step = "", expected] = line.split(" -> ");
        const take = () => order.take(step);
        if (expected === "409") {
          assert.throws(take, (it) => it instanceof Refusal && it.status === 409, line);
        } else if (expected?.startsWith("fails ")) {
          const part = expected.slice("fails ".length);
          assert.throws(take, (it) => !(it instanceof Refusal) && String(it).includes(part), line);
        } else {
          take();
          if (expected !== undefined) assert.equal(String(order), expected, line);
        }
      }
    }
  });
}

const [first = "", ...changes] = read("workflow-deployments.txt").match(/^[a-z].*/gm) ?? [];
for (const changed of changes) {
  test(`a deployment at any step lets nothing act twice or be left out: ${changed}`, () => {
    const ends = new Set<string>();
    for (let deployAt = 0; deployAt < STEPS; deployAt++) {
      for (const rollBackAt of [deployAt + 1, deployAt + 3, STEPS]) {
        for (const refused of [["capture", "pay/b"], ["take/b"], ["pack"]]) {
          const order = new Order(deployAt * STEPS + rollBackAt);
          finish(order, changed, deployAt, rollBackAt, new Set(refused));
          check(order, changed, `steps ${deployAt} and ${rollBackAt} made ${order.made}`);
          ends.add(order.state());
        }
      }
    }
    assert.ok(ends.has("done") && ends.has("cancelled"));
  });
}

/** If one version fails a run, the other must be able to go on. */
function finish(order: Order, changed: string, deployAt: number, rollBackAt: number, toRefuse: Set<string>): void {
  let version = first;
  for (let step = 0; !["done", "cancelled", "stuck"].includes(order.state()); step++) {
    assert.ok(step < 3 * STEPS);
    version = step === deployAt ? changed : step === rollBackAt ? first : version;
    order.take(`deploy ${version}`);
    const next = nextStep(order, toRefuse);
    try {
      order.take(next);
    } catch {
      version = version === first ? changed : first;
      order.take(`deploy ${version}`);
      order.take(next);
    }
  }
}

function nextStep(order: Order, toRefuse: Set<string>): string {
  const open = order.open();
  const path = open[order.draw(Math.max(1, open.length))];
  if (path !== undefined) return `${toRefuse.delete(path.replace("2", "")) ? "refuse" : "ok"} ${path}`;
  if (order.state() === "new") return "place a b c";
  return ["declined", "unpaid"].includes(order.state()) ? "retry" : `give ${order.state()}`;
}

function check(order: Order, changed: string, when: string): void {
  const made = order.made.map((it) => it.replace("2", ""));
  const undone = made.filter((it) => it.startsWith("un")).map((it) => it.slice(2));
  const hasMade = (path: string) => made.includes(path);
  assert.ok(new Set(made).size === made.length && !hasMade("wrong") && undone.every(hasMade), when);
  if (order.state() === "done") {
    const filtered = changed.includes("-a") ? [] : ["take/a", "pay/a"];
    const due = ["hold", "take/b", "take/c", "pack", "capture", "pay/b", "pay/c", ...filtered];
    assert.ok(undone.length === 0 && due.every(hasMade), when);
  } else if (order.state() === "cancelled") {
    assert.equal(made.length, 2 * undone.length, when);
  }
}
