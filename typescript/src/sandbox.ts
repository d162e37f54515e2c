import type { Application } from "./application.js";
import { Refusal } from "./errors.js";
import { NEW_LINE, stamp } from "./history.js";
import { parseJson, writeJson } from "./json.js";
import { isQueued } from "./once-marks.js";
import { type Call, type Cause, type Duration, type Message, millisOf, type Outcome } from "./transaction.js";

/** An effect that waits for the test's answer. */
export interface OpenEffect {
  /** The key that has emitted it. */
  readonly key: string;
  readonly call: Call | undefined;
  readonly message: Message | undefined;
  /** Whether it was cancelled or is past its deadline, so that the test may withdraw it. */
  readonly isCancelled: boolean;
  succeed(body?: unknown, status?: number, headers?: Outcome["headers"]): void;
  refuse(status: number, body?: unknown, headers?: Outcome["headers"]): void;
  withdraw(): void;
  /** Runs the command of a message to this application, and then its outcome handler. */
  deliver(): void;
}

interface Emitted {
  call?: Omit<Call, "notAfter"> & { notAfter?: string };
  send?: Message;
  handler?: string;
  context?: string;
  origin?: string;
  joins?: number;
  waitsForAll?: boolean;
}

/** What the effects of one join share. */
interface Gathering {
  size: number;
  open: number;
  waitsForAll: boolean;
  isBroken: boolean;
  /** The outcomes that its handler has yet to get. */
  kept: { index: number; context: string; outcome: Answer }[];
}

interface Open extends Emitted {
  key: string;
  place?: { index: number; join: Gathering };
  isCancelled?: boolean;
  /** A message's answer, if its command has run but its outcome handler has thrown. */
  delivered?: Answer;
}

type Answer = Omit<Outcome, "context">;

interface Timer {
  key: string;
  name: string;
  due: Date;
  command: string;
  input: unknown;
}

/** A worker's decision, as the protocol has it. */
interface Decision {
  purge: boolean;
  put: Record<string, unknown>;
  delete: string[];
  schedule: Record<string, { at?: string; after?: Duration; command: string; input: unknown }>;
  unschedule: string[];
  cancel: string[];
  effects: Emitted[];
  check?: Emitted[];
}

const MOST_EFFECTS = 64;

/**
 * One application with its records in memory, for tests. Each effect waits until the test answers it, so a test can try
 * any outcomes in any order. A run that throws changes nothing. Unlike a node, it lets no record or name expire, and checks
 * only a call's destination and `once` name, an effect's context, and the number of effects.
 */
export class Sandbox {
  readonly #records = new Map<string, Map<string, unknown>>();
  readonly #onceNames = new Map<string, Set<string>>();
  readonly #events = new Map<string, unknown>();
  #open: Open[] = [];
  #timers: Timer[] = [];
  #now: number;
  #runs = 0;

  /** The cluster has these destinations. Its clock starts at `now`, and only `advance` moves it. */
  constructor(
    private readonly app: Application,
    private readonly destinations: readonly string[] = [],
    now = new Date(),
  ) {
    this.#now = +now;
  }

  /** Returns the command's reply, or throws its `Refusal`. */
  command<R = unknown>(key: string, name: string, input: unknown = {}): R {
    return this.#run(key, "command", name, input, { cause: "client" }) as R;
  }

  /** Runs a command as a webhook's event does, unless this key has taken an event with this ID. */
  event<R = unknown>(key: string, name: string, eventId: string, input: unknown): R {
    const id = writeJson([key, eventId]);
    if (!this.#events.has(id))
      this.#events.set(id, this.#run(key, "command", name, input, { cause: "event", eventId }));
    return this.#events.get(id) as R;
  }

  query<R = unknown>(key: string, name: string, parameters: Record<string, string> = {}): R {
    return this.#run(key, "query", name, parameters, {}) as R;
  }

  /** A copy of a key's records. */
  records(key: string): Record<string, unknown> {
    return parseJson(writeJson(Object.fromEntries(this.#records.get(key) ?? []))) as Record<string, unknown>;
  }

  /** The open calls and messages, oldest first. */
  effects(): OpenEffect[] {
    return this.#open.map((open) => this.#viewOf(open));
  }

  /** The one open call to this path. It throws if there is none, or more than one. */
  call(destination: string, path: string): OpenEffect {
    const found = this.effects().filter(({ call }) => call?.destination === destination && (call.path ?? "") === path);
    if (found[0] === undefined || found.length > 1) {
      throw new Error(
        `expected one open call to ${destination} ${path}, but the open ones are ${writeJson(this.#open)}`,
      );
    }
    return found[0];
  }

  /** Delivers the messages to this application, oldest first, and those that follow, until none is open. */
  deliverMessages(): void {
    for (;;) {
      const next = this.#open.find((it) => it.send?.app === this.app.name);
      if (next === undefined) return;
      this.#deliver(next);
    }
  }

  /** The timers that have yet to fire, soonest first. */
  timers(): Timer[] {
    const order = (a: string, b: string) => Buffer.compare(Buffer.from(a), Buffer.from(b));
    return this.#timers.toSorted((a, b) => +a.due - +b.due || order(a.key, b.key) || order(a.name, b.name));
  }

  now(): Date {
    return new Date(this.#now);
  }

  /** Lets time pass. Each timer fires at its due time. If its command fails, the clock stops there and it stays. */
  advance(time: Duration): void {
    const end = this.#now + millisOf(time);
    for (let [next] = this.timers(); next !== undefined && +next.due <= end; [next] = this.timers()) {
      this.#now = +next.due;
      try {
        this.#run(next.key, "command", next.command, next.input, { cause: "timer" });
      } catch (thrown) {
        if (!(thrown instanceof Refusal) || /^~(await|schedule)\//.test(next.command)) throw thrown;
      }
      this.#timers = this.#timers.filter((it) => it !== next);
    }
    this.#now = end;
  }

  #viewOf(open: Open): OpenEffect {
    const { notAfter, ...call } = open.call ?? { destination: "" };
    const deadline = notAfter === undefined ? undefined : new Date(notAfter);
    const isCancelled = () => open.isCancelled === true || (deadline !== undefined && +deadline < this.#now);
    return {
      key: open.key,
      call: open.call && (deadline ? { ...call, notAfter: deadline } : call),
      message: open.send,
      get isCancelled() {
        return isCancelled();
      },
      succeed: (body = {}, status = 200, headers) =>
        this.#answer(open, { state: "succeeded", status, body, ...(headers && { headers }) }),
      refuse: (status, body = {}, headers) =>
        this.#answer(open, { state: "refused", status, body, ...(headers && { headers }) }),
      withdraw: () => {
        if (!isCancelled()) throw new Error("only a call that is cancelled or past its deadline can be withdrawn");
        this.#answer(open, { state: "withdrawn" });
      },
      deliver: () => this.#deliver(open),
    };
  }

  #deliver(open: Open): void {
    const { send } = open;
    if (send?.app !== this.app.name || !this.#open.includes(open)) {
      throw new Error("that is no open message to this application; answer others with succeed or refuse");
    }
    try {
      open.delivered ??= {
        state: "succeeded",
        status: 200,
        body: this.#run(send.key, "command", send.command, send.input, { cause: "message" }),
      };
    } catch (thrown) {
      if (!(thrown instanceof Refusal)) throw thrown;
      open.delivered = { state: "refused", status: thrown.status, body: { detail: thrown.message } };
    }
    this.#answer(open, open.delivered);
  }

  #answer(open: Open, answer: Answer): void {
    if (!this.#open.includes(open)) throw new Error("that effect has been answered already");
    const freed = answer.state === "withdrawn" ? open.call?.once : undefined;
    const names = this.#onceNames.get(open.key);
    if (freed !== undefined) names?.delete(freed);
    try {
      this.#handle(open, answer);
    } catch (thrown) {
      if (freed !== undefined) names?.add(freed);
      throw thrown;
    }
    this.#open = this.#open.filter((it) => it !== open);
  }

  #handle({ key, handler, context = "", place }: Open, answer: Answer): void {
    if (handler === undefined) return;
    if (place === undefined) {
      this.#run(key, "outcome", handler, answer, { context });
      return;
    }
    const { index, join } = place;
    const outcomes = [...join.kept, { index, context, outcome: answer }].toSorted((a, b) => a.index - b.index);
    const isBroken = join.isBroken || (!join.waitsForAll && answer.state !== "succeeded");
    const isDue = isBroken || join.open === 1;
    if (isDue) {
      this.#run(key, "outcome", handler, answer, {
        context,
        joined: { isWhole: outcomes.length === join.size, outcomes },
      });
    }
    Object.assign(join, { open: join.open - 1, isBroken, kept: isDue ? [] : outcomes });
  }

  #run(
    key: string,
    kind: string,
    name: string,
    input: unknown,
    more: { cause?: Cause; eventId?: string; context?: string; joined?: object },
  ): unknown {
    const records = Object.fromEntries(this.#records.get(key) ?? []);
    const emitted = [...(this.#onceNames.get(key) ?? [])];
    const run = { origin: `0/0/~${++this.#runs}`, now: this.#now, ...more };
    const line = writeJson({ app: this.app.name, kind, name, key, input, records, emitted, ...run });
    const { reply, transact, refusal, failure } = parseJson(this.app.answer(line)) as {
      reply: unknown;
      transact: Decision;
      refusal?: { status: 400 | 404 | 409; detail: string };
      failure?: { kind: string; detail: string };
    };
    if (refusal) throw new Refusal(refusal.status, refusal.detail);
    if (failure?.kind === "malformed" && (more.cause === "client" || more.cause === "event")) {
      throw Refusal.invalid(failure.detail);
    }
    if (failure) throw new Error(failure.detail);
    this.#check(transact, emitted, records);
    this.#apply(key, transact);
    return reply;
  }

  #check(decision: Decision, emitted: readonly string[], before: Record<string, unknown>): void {
    const { effects, check = [] } = decision;
    const stored = effects.filter((it) => it.origin !== undefined).length;
    if (Math.max(stored, effects.length - stored) > MOST_EFFECTS) {
      throw new RangeError(`a run may emit at most ${MOST_EFFECTS} effects`);
    }
    for (const { call, context = "" } of [...effects, ...check]) {
      if (/\p{Surrogate}/u.test(context)) throw Refusal.invalid("an effect's context has half of a surrogate pair");
      if (call && !this.destinations.includes(call.destination)) {
        throw new Error(`the cluster has no destination named ${call.destination}`);
      }
    }
    const taken = new Set(emitted);
    const get = <T>(name: string) =>
      (decision.put[name] ?? (decision.purge || decision.delete.includes(name) ? undefined : before[name])) as T;
    for (const { call, origin } of effects) {
      const once = call?.once;
      if (once === undefined) continue;
      if (taken.has(once) || (origin === undefined && isQueued({ get }, once))) {
        throw Refusal.conflict(`this key has emitted ${once} already`);
      }
      taken.add(once);
    }
  }

  #apply(key: string, decision: Decision): void {
    const records = (decision.purge ? undefined : this.#records.get(key)) ?? new Map<string, unknown>();
    for (const [name, value] of Object.entries(decision.put)) {
      records.set(name === NEW_LINE ? `~h/${stamp(this.#runs)}` : name, value);
    }
    for (const name of decision.delete) records.delete(name);
    this.#records.set(key, records);

    const changed = [...decision.unschedule, ...Object.keys(decision.schedule)];
    this.#timers = this.#timers.filter((it) => it.key !== key || !(decision.purge || changed.includes(it.name)));
    const dueOf = ({ at = "", after }: { at?: string; after?: Duration }) =>
      after === undefined ? Date.parse(at) : this.#now + millisOf(after);
    // Overdue timers are a millisecond apart, so that they keep the order of their times.
    const times = [...new Set(Object.values(decision.schedule).map(dueOf))].sort((a, b) => a - b);
    for (const [name, timer] of Object.entries(decision.schedule)) {
      const due = new Date(Math.max(dueOf(timer), this.#now + 1 + times.indexOf(dueOf(timer))));
      this.#timers.push({ key, name, due, command: timer.command, input: timer.input });
    }

    for (const open of this.#open.filter((it) => it.key === key)) {
      if (decision.purge) delete open.handler;
      if (open.call && (decision.purge || decision.cancel.some((it) => it === open.call?.name)))
        open.isCancelled = true;
    }
    let place: Open["place"];
    for (const effect of decision.effects) {
      const { joins: size, waitsForAll = false } = effect;
      if (size !== undefined) place = { index: 0, join: { size, open: size, waitsForAll, isBroken: false, kept: [] } };
      this.#open.push(place ? { ...effect, key, place } : { ...effect, key });
      place = place && place.index + 1 < place.join.size ? { ...place, index: place.index + 1 } : undefined;
      if (effect.call?.once !== undefined) {
        this.#onceNames.set(key, (this.#onceNames.get(key) ?? new Set<string>()).add(effect.call.once));
      }
    }
  }
}
