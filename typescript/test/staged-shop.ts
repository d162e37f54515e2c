import assert from "node:assert/strict";
import { Application, Sandbox, State, type Transaction, type Workflow } from "../src/index.js";

const ORDER = new State("order", "new");
const PROGRESS = "~workflow/order/~progress";
const call = (path: string) => ({ destination: "bank", path: `/${path}` });

/** One key of the workflow that a `deploy` of workflow-cases.txt declares, and the steps that a case can take on it. */
export class Order {
  readonly made: string[] = [];
  #app = new Application("shop");
  readonly #shop = new Sandbox(
    { name: "shop", answer: (line: string) => this.#app.answer(line) } as unknown as Application,
    ["bank"],
  );

  constructor(private seed: number) {}

  take(step: string): void {
    const [verb = "", ...rest] = step.split(" ");
    if (verb === "deploy") this.#deploy(rest);
    else if (verb === "give") this.#shop.command("k", `give-${rest[0]}`);
    else if (verb === "time-out") this.#shop.advance("2d");
    else if (verb === "ok") for (const path of rest) this.#succeed(path);
    else if (verb === "refuse") for (const path of rest) this.#call(path).refuse(402);
    else if (verb === "settle") for (let [path] = this.open(); path; [path] = this.open()) this.#succeed(path);
    else if (verb === "made") assert.deepEqual(this.undos(), rest);
    else if (verb === "old") {
      const progress = this.#shop.records("k")[PROGRESS];
      this.take(rest.join(" "));
      this.#shop.command("k", "rewind", [progress ?? null]);
    } else this.#shop.command("k", verb, rest);
  }

  state(): string {
    return String(this.#shop.records("k").order ?? ORDER.initial);
  }

  open(): string[] {
    return this.#shop
      .effects()
      .map((it) => it.call?.path?.slice(1) ?? "")
      .sort();
  }

  undos(): string[] {
    return this.made.filter((it) => it.startsWith("un")).sort();
  }

  toString(): string {
    return [this.state(), ...this.open()].join(" ");
  }

  /** A number from 0 up to the bound, which the seed decides. */
  draw(bound: number): number {
    this.seed = (this.seed * 48_271 + 11) % 2_147_483_647;
    return this.seed % bound;
  }

  #call(path: string) {
    return this.#shop.effects().find((it) => it.call?.path === `/${path}`) ?? assert.fail(`${path} is not in ${this}`);
  }

  #succeed(path: string): void {
    this.#call(path).succeed(path);
    this.made.push(path);
  }

  #deploy(parts: string[]): void {
    const app = new Application("shop");
    this.#app = app;
    const order = app.workflow<string[]>(ORDER, { done: "done", stuck: "stuck" });
    for (const part of parts) this.#declare(order, part);
    const words = { input: (it: unknown) => it as string[] };
    app.command("place", words, (tx, items) => order.start(tx, items));
    app.command("cancel", words, (tx) => order.cancel(tx));
    app.command("retry", words, (tx) => order.retry(tx));
    app.command("enter", words, (tx, [state = ""]) => ORDER.enter(tx, state));
    app.command("vouch", words, (tx) => tx.put("~workflow/order/~same-order", true));
    app.command("rewind", words, (tx, [progress]) => (progress ? tx.put(PROGRESS, progress) : tx.delete(PROGRESS)));
  }

  #declare(order: Workflow<string[]>, part: string): void {
    const [kind, label = "", failed] = part.split(/[:>]/);
    const [name = "", ...omitted] = label.split("-");
    const undo = (tx: Transaction, path: string) => call(order.resultOf(tx, name) === path ? `un${path}` : "wrong");
    if (kind === "wait") {
      const signal = order.await<true>(name, "1d");
      this.#app.command(`give-${name}`, { input: String }, (tx) => signal.give(tx, true));
    } else if (kind === "step") {
      order.step(name, () => call(name), failed ?? ((tx) => undo(tx, name)));
    } else if (kind === "each" || kind === "list") {
      const items = (all: string[]) => {
        const kept = omitted.length === 0 ? all : all.filter((it) => !omitted.includes(it));
        return kind === "each" ? this.#shuffled(kept) : kept;
      };
      order.each(name, items, (_, it) => call(`${name}/${it}`), failed ?? ((tx, it) => undo(tx, `${name}/${it}`)));
    } else {
      order.onEntered((tx, state) => state === name && (kind === "cancels" ? order.cancel(tx) : tx.purge()));
    }
  }

  #shuffled(items: string[]): string[] {
    const shuffled: string[] = [];
    for (const item of items) shuffled.splice(this.draw(shuffled.length + 1), 0, item);
    return shuffled;
  }
}
