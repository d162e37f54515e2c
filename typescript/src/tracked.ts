import { cut, type Heard, type History } from "./history.js";
import type { StateLists } from "./lists.js";
import { ENTERED } from "./state.js";
import {
  type Call,
  type Cause,
  type Duration,
  type Message,
  millisOf,
  type Outcome,
  type Transaction,
} from "./transaction.js";

/** Such an effect is in the line of the run that has it checked, whichever run emits it. */
function isOfSequence({ handler }: Call | Message): boolean {
  return handler?.startsWith("~sequence/") ?? false;
}

/** @internal Passes a run's decisions on, and notes those that its history and its lists need. */
export class TrackedRun implements Transaction {
  readonly key: string;
  readonly eventId: string | undefined;
  readonly cause: Cause;
  readonly #did: string[][] = [];
  /** Undefined if this run leaves no line. */
  #history: History | undefined;
  #heard: Heard[] | undefined;
  /** The last record of a listed state that this run has written or deleted. */
  #writtenState: string | undefined;

  constructor(
    private readonly app: string,
    private readonly tx: Transaction,
    history: History | undefined,
    private readonly lists: StateLists,
  ) {
    this.key = tx.key;
    this.eventId = tx.eventId;
    this.cause = tx.cause;
    this.#history = history?.keys(tx.key) ? history : undefined;
  }

  /** Call it before an outcome's handler runs. */
  hear(outcome: Outcome): void {
    this.#heard = this.#history?.hear(outcome);
  }

  /** Call it once the handler has returned. */
  end(handler: string): void {
    if (this.#writtenState !== undefined) this.lists.update(this.tx, this.#writtenState);
    this.#history?.add(this.tx, handler, this.#heard, this.#did);
  }

  [ENTERED](flow: string, state: string): void {
    this.#note("state", flow, state);
  }

  put(name: string, value: NonNullable<unknown>, lifetime?: Duration): void {
    if (this.lists.watches(name)) {
      if (lifetime !== undefined)
        throw new TypeError(`the record ${name} holds a listed state, so it can have no lifetime`);
      this.#writtenState = name;
    }
    this.tx.put(name, value, lifetime);
  }

  delete(name: string): void {
    if (this.lists.watches(name)) this.#writtenState = name;
    this.tx.delete(name);
  }

  purge(): void {
    this.tx.purge();
    this.#history = undefined;
  }

  call(call: Call): void {
    this.tx.call(call);
    if (!isOfSequence(call)) this.#noteEmitted(call);
  }

  send(message: Message): void {
    this.tx.send(message);
    if (!isOfSequence(message)) this.#noteEmitted(message);
  }

  emitJoined(effects: readonly (Call | Message)[], waitsForAll: boolean): void {
    this.tx.emitJoined(effects, waitsForAll);
    for (const effect of effects) this.#noteEmitted(effect);
  }

  #noteEmitted(effect: Call | Message): void {
    if ("destination" in effect) this.#note("call", effect.destination, effect.path ?? "");
    else this.#note("send", effect.app ?? this.app, effect.key, effect.command);
  }

  cancel(name: string): void {
    this.tx.cancel(name);
    this.#note("cancel", name);
  }

  schedule(name: string, due: Date | Duration, command: string, input?: unknown): void {
    this.tx.schedule(name, due, command, input);
    this.#note("schedule", name, command, `${typeof due === "string" ? +this.tx.roughNow() + millisOf(due) : +due}`);
  }

  unschedule(name: string): void {
    this.tx.unschedule(name);
    this.#note("unschedule", name);
  }

  get<T>(name: string): T | undefined {
    return this.tx.get<T>(name);
  }

  keep(name: string): void {
    this.tx.keep(name);
  }

  hasEmitted(once: string): boolean {
    return this.tx.hasEmitted(once);
  }

  check(effect: Call | Message): void {
    this.tx.check(effect);
    if (isOfSequence(effect)) this.#noteEmitted(effect);
  }

  afterPurge(step: () => void): void {
    this.tx.afterPurge(step);
  }

  newOrigin(): string {
    return this.tx.newOrigin();
  }

  turnTo(index: number): void {
    this.tx.turnTo(index);
  }

  actFor(origin: string): void {
    this.tx.actFor(origin);
  }

  now(): Date {
    return this.tx.now();
  }

  roughNow(): Date {
    return this.tx.roughNow();
  }

  #note(...words: string[]): void {
    if (this.#history) this.#did.push(words.map((word) => cut(String(word))));
  }
}
