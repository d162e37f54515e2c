import { randomUUID } from "node:crypto";
import { parseJson, writeJson, writeRecord } from "./json.js";
import { isQueued } from "./once-marks.js";

/** Such as `"15m"`. */
export type Duration = `${number}${"ms" | "s" | "m" | "h" | "d"}`;

interface Effect {
  /** The outcome handler. An effect with none is expected to succeed, and is kept for an operator if it is refused. */
  handler?: string;
  /** Handed to the outcome handler. It is logged with the effect, so keep it short. */
  context?: string;
}

/** One call to an outside service. */
export interface Call extends Effect {
  /** The name of a destination in the cluster file. */
  destination: string;
  /** Appended to the destination's URL, and already percent-encoded. */
  path?: string;
  method?: "POST" | "PUT" | "PATCH" | "DELETE" | "GET";
  /** Only those that the destination allows. They are logged, so put no secret in one. */
  headers?: Readonly<Record<string, string>>;
  /** Sent as JSON. */
  body?: unknown;
  /** Sent as it is, in place of `body`. */
  text?: string;
  /**
   * Names its action, which this key emits only once. A second emission fails its run, with 409 for a command. Only a
   * withdrawal frees the name, so a new try after a decline needs a new one.
   */
  once?: string;
  /** Lets the key's handlers cancel it. */
  name?: string;
  /** It is cancelled if it is still open after this time. */
  notAfter?: Date;
}

/** A command that runs exactly once on another key. Its reply or its refusal is the outcome. */
export interface Message extends Effect {
  /** This application, unless another is named. */
  app?: string;
  key: string;
  command: string;
  input?: unknown;
}

/** The final answer to a call or a message. */
export interface Outcome {
  /** A withdrawn call was cancelled, and has certainly never acted. */
  state: "succeeded" | "refused" | "withdrawn";
  /** What the effect was emitted with. */
  context: string;
  status?: number;
  /** The answer, if it is JSON. */
  body?: unknown;
  /** The answer, if it is not. */
  text?: string;
  /** The answer's exact bytes, if they are not UTF-8. */
  base64?: string;
  /** The answer was cut at 64 KiB, or could not be decoded. */
  truncated?: true;
  /** Those that its destination lists in `replies.keep-headers`, by their names in lower case. */
  headers?: Readonly<Record<string, string>>;
  /** For libraries such as a join: all that this run is given of its effect's join, if it has one. */
  joined?: Joined;
}

export interface JoinedOutcome extends Outcome {
  /** Its effect's place among those of its join, from 0. */
  index: number;
}

/** The outcomes of a join that one run is given, in order of emission. It is whole if the join has no others. */
export interface Joined {
  isWhole: boolean;
  outcomes: JoinedOutcome[];
}

/**
 * One key's named records, which a worker cannot list. It is valid only until the handler returns. A record that the
 * primary did not send costs another run, and a handler that asks for new ones in each of 64 runs gets 413.
 */
export interface Records {
  readonly key: string;
  /** A copy of the record, with this run's own writes. The type is not checked. */
  get<T = unknown>(name: string): T | undefined;
}

/** What has made a handler run. An event is a webhook's. */
export type Cause = "client" | "event" | "timer" | "message" | "outcome";

/** One key's records, and the changes that a handler decides on. They all commit, or none does. */
export interface Transaction extends Records {
  /** If a webhook's event runs this command, the webhook's name, a colon and the event's ID. */
  readonly eventId: string | undefined;
  readonly cause: Cause;
  /**
   * Writes plain JSON data, which stays for at least the lifetime, or else until it is deleted. It throws at what JSON
   * would lose: a `Date`, a `Map`, an instance of a class, `NaN`, or a `number` beyond 2^53. A reply, a body or an input
   * may hold a `Date`, or a `number` from 10^21 up.
   */
  put(name: string, value: NonNullable<unknown>, lifetime?: Duration): void;
  delete(name: string): void;
  /**
   * Erases this key: its records and timers, with those that this run has written so far, and the answers of earlier
   * commands. Earlier runs' calls are cancelled, and no outcome handler runs for their effects.
   */
  purge(): void;
  /** Keeps a record from expiring while this chain of runs waits, as reading or writing it does. */
  keep(name: string): void;
  /** Has a call made after this transaction commits. Effects are unordered. */
  call(call: Call): void;
  send(message: Message): void;
  /**
   * For libraries such as a join: emits effects that all name one handler, which gets their outcomes together. Unless
   * it waits for all, it also runs at the first failure, and for each outcome after that.
   */
  emitJoined(effects: readonly (Call | Message)[], waitsForAll: boolean): void;
  /** Whether this key has emitted or queued a call under this `once` name, so that another would fail the run. */
  hasEmitted(once: string): boolean;
  /** Asks that the calls which this key has emitted so far under a name are not sent. */
  cancel(name: string): void;
  /** Has a command run on this key once, and not before that time. It replaces the key's timer of this name. */
  schedule(name: string, due: Date | Duration, command: string, input?: unknown): void;
  unschedule(name: string): void;
  /** The time by the clocks of most of the group's nodes. It stays the same throughout one run. */
  now(): Date;
  /** `now`, or the worker's own time while the group's clocks disagree. It is for notes, and not for decisions. */
  roughNow(): Date;
  /** Fails this run if the cluster could not send such an effect, and emits nothing. */
  check(effect: Call | Message): void;
  /**
   * For a library whose effects must outlast a `purge` by the run that emits them: has the next one, if this run makes
   * any, end with this step. A purge first takes back the run's effects of sequences, and its undos.
   */
  afterPurge(step: () => void): void;
  /**
   * For a library that stores an effect for a later run to emit. Each call gives another origin, to be stored with one
   * effect. What follows its last slash is that effect's `once` name, unless it has its own.
   */
  newOrigin(): string;
  /**
   * For a library that hands a join's outcomes on singly: call it once before each, with its index. Which run has an
   * outcome depends on timing, so the origins and joins that follow are named by that outcome, and not by this run.
   */
  turnTo(index: number): void;
  /** Says that the next effect was stored with this origin, so that it is held if it may be a repeat. */
  actFor(origin: string): void;
}

const UNIT_MILLIS = { ms: 1, s: 1000, m: 60_000, h: 3_600_000, d: 86_400_000 };

/** @internal */
export function millisOf(duration: Duration): number {
  const [, amount, unit] = /^(\d+)(ms|s|m|h|d)$/.exec(duration) ?? [];
  if (unit === undefined) throw new TypeError(`a duration is such as 250ms, 30s, 5m, 12h or 7d, not ${duration}`);
  return Number(amount) * UNIT_MILLIS[unit as keyof typeof UNIT_MILLIS];
}

const LONG_AGO = new Date(0);
const MOST_JOINED = 32;

/** The handlers whose effects have waited in records: a sequence's, and that of a saga's undos. */
const RELEASES_STORED = /^~(sequence\/|saga\/[^/]*$)/;

/** @internal One run's transaction. It copies each value when it gets it, so that later changes do not count. */
export class Run implements Transaction {
  readonly read = new Set<string>();
  /** The `once` names of which it has asked whether earlier runs emitted them. */
  readonly asked = new Set<string>();
  /** Whether the handler asked for the time while the group's clocks disagree. */
  lackedTime = false;

  /** JSON by name, or undefined for a delete. */
  readonly #writes = new Map<string, string | undefined>();
  readonly #lifetimes = new Map<string, string>();
  readonly #timers = new Map<string, string | undefined>();
  readonly #effects: string[] = [];
  readonly #checked: string[] = [];
  readonly #onceNames = new Set<string>();
  readonly #cancelled = new Set<string>();
  readonly #afterPurge: (() => void)[] = [];
  #nextOrigin: string | undefined;
  #origins = 0;
  #turn: number | undefined;
  readonly #spentTurns = new Set<number | undefined>();
  #purges = false;
  #hasEnded = false;

  constructor(
    private readonly app: string,
    readonly key: string,
    readonly eventId: string | undefined,
    readonly cause: Cause,
    private readonly stored: Readonly<Record<string, unknown>>,
    private readonly emitted: readonly string[],
    private readonly nowMillis: number | undefined,
    private readonly origin: string | undefined,
    private readonly requireHandler: (kind: "command" | "outcome", name: string) => void,
  ) {}

  get<T>(name: string): T | undefined {
    this.#use(name);
    if (this.#writes.has(name) || this.#purges) {
      const json = this.#writes.get(name);
      return json === undefined ? undefined : (parseJson(json) as T);
    }
    this.read.add(name);
    return Object.hasOwn(this.stored, name) ? (parseJson(writeJson(this.stored[name])) as T) : undefined;
  }

  put(name: string, value: unknown, lifetime?: Duration): void {
    if (value === undefined || value === null) throw new TypeError(`the record ${name} cannot be ${value}; delete it`);
    const json = writeRecord(value);
    this.delete(name);
    this.#writes.set(name, json);
    if (lifetime !== undefined) this.#lifetimes.set(name, writeJson(lifetime));
  }

  delete(name: string): void {
    this.#use(name);
    this.#writes.set(name, undefined);
    this.#lifetimes.delete(name);
  }

  purge(): void {
    this.#use("");
    this.#purges = true;
    for (const own of [this.#writes, this.#lifetimes, this.#timers]) own.clear();
    for (const json of this.#effects.splice(0)) {
      const { handler = "", call } = parseJson(json) as { handler?: string; call?: Call };
      if (!RELEASES_STORED.test(handler)) this.#effects.push(json);
      else if (call?.once !== undefined) this.#onceNames.delete(call.once);
    }
    for (const step of this.#afterPurge.splice(0)) step();
  }

  afterPurge(step: () => void): void {
    this.#use("");
    this.#afterPurge.push(step);
  }

  keep(name: string): void {
    this.get(name);
  }

  call({ handler, context, ...call }: Call): void {
    this.#emit({ call, handler, context });
    if (call.once !== undefined) this.#onceNames.add(call.once);
  }

  hasEmitted(once: string): boolean {
    this.#use(once);
    if (this.#onceNames.has(once)) return true;
    this.asked.add(once);
    // Both are asked at once, since each new question may cost another run.
    return isQueued(this, once) || this.emitted.includes(once);
  }

  send({ handler, context, input = {}, ...target }: Message): void {
    if (target.app === undefined) this.requireHandler("command", target.command);
    this.#emit({ send: { ...target, app: target.app ?? this.app, input }, handler, context });
  }

  emitJoined(effects: readonly (Call | Message)[], waitsForAll: boolean): void {
    if (effects.length === 0 || effects.length > MOST_JOINED) {
      throw new RangeError(`a join has from 1 to ${MOST_JOINED} effects`);
    } else if (effects.some((it) => it.handler === undefined || it.handler !== effects[0]?.handler)) {
      throw new TypeError("a join's effects all name the same outcome handler");
    }
    const [first, ...rest] = effects.map((effect) => this.#jsonOf(effect));
    const head = JSON.stringify({ joins: effects.length, waitsForAll, turn: this.#turn });
    this.#effects.push(`${head.slice(0, -1)},${first?.slice(1)}`, ...rest);
    for (const effect of effects) {
      if ("once" in effect && effect.once !== undefined) this.#onceNames.add(effect.once);
    }
  }

  cancel(name: string): void {
    this.#use(name);
    this.#cancelled.add(name);
    // The primary cancels before it emits, so a call of this same run gets a deadline that has passed.
    this.#effects.forEach((json, index) => {
      const effect = parseJson(json) as { call?: Call };
      if (effect.call?.name === name) {
        this.#effects[index] = writeJson({ ...effect, call: { ...effect.call, notAfter: LONG_AGO } });
      }
    });
  }

  schedule(name: string, due: Date | Duration, command: string, input: unknown = {}): void {
    this.#use(name);
    this.requireHandler("command", command);
    this.#timers.set(name, writeJson({ [typeof due === "string" ? "after" : "at"]: due, command, input }));
  }

  unschedule(name: string): void {
    this.#use(name);
    this.#timers.set(name, undefined);
  }

  now(): Date {
    if (this.nowMillis === undefined) {
      this.lackedTime = true;
      throw new Error("the clocks of this group's nodes disagree");
    }
    return new Date(this.nowMillis);
  }

  roughNow(): Date {
    return new Date(this.nowMillis ?? Date.now());
  }

  check(effect: Call | Message): void {
    this.#checked.push(this.#jsonOf(effect));
  }

  /** Checks an effect as emitting it does, and emits nothing. */
  #jsonOf(effect: Call | Message): string {
    const count = this.#effects.length;
    const { handler, context, ...call } = effect;
    if ("destination" in call) this.#emit({ call, handler, context });
    else this.send(effect as Message);
    return this.#effects.splice(count).join();
  }

  newOrigin(): string {
    // A sandbox gives none.
    const run = this.origin ?? `0/0/0/0/~${randomUUID()}`;
    return `${this.#turn === undefined ? run : `${run.split(".")[0]}.of${this.#turn}`}.${this.#origins++}`;
  }

  turnTo(index: number): void {
    if (index === this.#turn) return;
    if (this.#spentTurns.has(index)) {
      throw new Error(`turnTo(${index}) would repeat that outcome's names; turn to each only once`);
    }
    if (this.#origins > 0) this.#spentTurns.add(this.#turn);
    this.#origins = 0;
    this.#turn = index;
  }

  actFor(origin: string): void {
    this.#use(origin);
    this.#nextOrigin = origin;
  }

  end(): void {
    this.#hasEnded = true;
  }

  /**
   * What the handler has decided, as JSON. docs/workers.md has the protocol, except for these fields of the libraries:
   *
   * - An effect with `"joins": 3` is joined with the next two, which name the same handler. With `"waitsForAll": true`
   *   a failure does not break that join.
   * - The run of a join's handler has `joined`, with `isWhole` and the `outcomes` that this run takes, each with its
   *   `index`, `context` and `outcome`. The node keeps outcomes until the handler is due.
   * - An effect with `"turn": 2` was emitted for the outcome with index 2 of a broken join.
   * - A run has an `origin`. A library that stores effects for later runs adds `.0`, `.1` and so on to it, stores each
   *   result with its effect, and later emits that effect with it as `origin`. What follows the last `/` is the
   *   effect's `once` name. For the outcome with index 2 of a broken join, it first replaces all from the first `.`
   *   with `.of2`, and counts from 0 again.
   */
  transact(): string {
    return (
      `{"put":${objectOf(this.#writes)},"delete":${removedIn(this.#writes)},"lifetimes":${objectOf(this.#lifetimes)}` +
      `,"schedule":${objectOf(this.#timers)},"unschedule":${removedIn(this.#timers)}` +
      `,"purge":${this.#purges},"cancel":${JSON.stringify([...this.#cancelled])},"effects":[${this.#effects.join()}]` +
      `${this.#checked.length === 0 ? "" : `,"check":[${this.#checked.join()}]`}}`
    );
  }

  #emit(effect: { call?: object; send?: object; handler: string | undefined; context: string | undefined }): void {
    this.#use(effect.context ?? "");
    if (effect.handler !== undefined) this.requireHandler("outcome", effect.handler);
    else if (effect.context !== undefined) throw new TypeError("an effect with a context needs a handler");
    this.#effects.push(writeJson({ ...effect, origin: this.#nextOrigin }));
    this.#nextOrigin = undefined;
  }

  #use(name: unknown): void {
    if (this.#hasEnded) throw new Error("a handler's records cannot be used after it has returned");
    if (typeof name !== "string") throw new TypeError(`a name or a context must be a string, not ${typeof name}`);
  }
}

function objectOf(values: ReadonlyMap<string, string | undefined>): string {
  const fields: string[] = [];
  for (const [name, json] of values) {
    if (json !== undefined) fields.push(`${JSON.stringify(name)}:${json}`);
  }
  return `{${fields.join()}}`;
}

function removedIn(values: ReadonlyMap<string, string | undefined>): string {
  return JSON.stringify([...values.keys()].filter((name) => values.get(name) === undefined));
}
