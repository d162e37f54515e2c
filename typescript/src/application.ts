import { inspect } from "node:util";
import { messageOf, Refusal } from "./errors.js";
import { History, type HistoryOptions } from "./history.js";
import { type Immediate, immediate } from "./immediate.js";
import { failuresFirst, handOnSingly, Join, joinedIn, succeeded } from "./join.js";
import { parseJson, writeJson } from "./json.js";
import { StateLists } from "./lists.js";
import { Saga } from "./saga.js";
import { Schedule } from "./schedule.js";
import { Sequence } from "./sequence.js";
import { Signal, type SignalHandlers } from "./signal.js";
import type { State } from "./state.js";
import { TrackedRun } from "./tracked.js";
import {
  type Cause,
  type Duration,
  type JoinedOutcome,
  type Outcome,
  type Records,
  Run,
  type Transaction,
} from "./transaction.js";
import { Workflow, type WorkflowOptions } from "./workflow.js";

export interface CommandOptions<I> {
  /** Checks the command's input, as a schema's `parse` does. If it throws, the command gets 400 with its message. */
  input: (value: unknown) => I;
  /**
   * Those that its outcome handlers may go on to call. The command gets 429 while one of them, or one that it calls
   * itself, is over its backlog quota.
   */
  destinations?: readonly string[];
}

type Kind = "command" | "query" | "outcome";

/** One line of a primary's request. */
interface Question {
  app: string;
  kind: Kind;
  name: string;
  key: string;
  input: unknown;
  context: string;
  eventId?: string;
  /** Of a command. A node of an earlier release does not say. */
  cause?: Cause;
  origin?: string;
  now?: number;
  records: Record<string, unknown>;
  emitted?: string[];
  joined?: { isWhole: boolean; outcomes: { index: number; context: string; outcome: Outcome }[] };
}

interface Handler {
  run: (tx: Transaction, question: Question) => unknown;
  /** As JSON. */
  destinations: string;
}

/** A run that decided nothing, and for a reason other than a bug. */
class Failure extends Error {
  constructor(
    readonly kind: "missing" | "malformed",
    detail: string,
  ) {
    super(detail);
  }
}

/**
 * A set of handlers. A handler has no side effects and does not wait, since any run may be discarded and made again.
 * It need not be deterministic: only what it decides is replicated.
 */
export class Application {
  readonly #handlers = new Map<`${Kind} ${string}`, Handler>();
  #history: History | undefined;
  /** Undefined unless it has a history or a list. */
  #lists: StateLists | undefined;

  /** The name is that of its `[remote.NAME]` table in the cluster file. */
  constructor(readonly name: string) {}

  /** Adds a command, which a client, a timer, a message or a webhook can run. What it returns is the reply. */
  command<I, R>(name: string, options: CommandOptions<I>, handler: (tx: Transaction, input: I) => Immediate<R>): this {
    return this.#add("command", name, options.destinations ?? [], (tx, { input }) =>
      handler(tx, checked(input, options)),
    );
  }

  /** Adds a command that only timers, messages and webhooks can run. A client gets 404, whatever its token. */
  internal<I, R>(name: string, options: CommandOptions<I>, handler: (tx: Transaction, input: I) => Immediate<R>): this {
    return this.#add("command", name, options.destinations ?? [], (tx, { input }) => {
      if (tx.cause === "client") {
        throw new Failure("missing", `${name} is an internal command, which only timers, messages and webhooks run`);
      }
      return handler(tx, checked(input, options));
    });
  }

  query<R>(
    name: string,
    handler: (records: Records, parameters: Readonly<Record<string, string | undefined>>) => Immediate<R>,
  ): this {
    return this.#add("query", name, [], (tx, { input }) =>
      handler({ key: tx.key, get: (record) => tx.get(record) }, input as Record<string, string>),
    );
  }

  /** Adds the handler of the outcomes of the effects that name it. If it throws, it is tried again later. */
  outcome<R>(name: string, handler: (tx: Transaction, outcome: Outcome) => Immediate<R>): this {
    return this.#add("outcome", name, [], (tx, question) => {
      immediate(handler(tx, outcomeIn(question)));
    });
  }

  /** Keeps a line for each run that commits, for at least this long or until a purge. */
  history(lifetime: Duration, options: HistoryOptions = {}): this {
    this.#history = new History(lifetime, options);
    this.#track();
    return this;
  }

  /** Lists the keys that are in these states, each with the time at which it entered. */
  list<S extends string>(flow: State<S>, ...states: NoInfer<S>[]): this {
    this.#track().add(flow.name, states);
    return this;
  }

  #track(): StateLists {
    if (this.#lists === undefined) {
      const lists = new StateLists();
      this.command("~relist", { input: () => null }, (tx) => lists.update(tx));
      // A listing asks of the key ~, which is none of the application's.
      const hasHistory = (key: string) => this.#history !== undefined && (key === "~" || this.#history.keys(key));
      this.query("~tracking", ({ key }) => ({ history: hasHistory(key), lists: lists.states() }));
      this.#lists = lists;
    }
    return this.#lists;
  }

  /**
   * Declares a sequence, which must stay declared while it has effects. The handler gets each outcome, in order. A
   * refusal does not hold up the next effect, unless the handler throws.
   */
  sequence<R>(name: string, handler: (tx: Transaction, outcome: Outcome) => Immediate<R>): Sequence {
    const sequence = new Sequence(name);
    this.outcome(sequence.name, (tx, outcome) => {
      sequence.advance(tx);
      return handler(tx, outcome);
    });
    this.internal(`${sequence.name}/pass`, { input: () => null }, () => true);
    this.outcome(`${sequence.name}/passed`, (tx) => sequence.advance(tx));
    return sequence;
  }

  /**
   * Declares a join, which must stay declared while it has effects. `onAll` runs once, with the outcomes in order.
   *
   * With `otherwise`, the first failure breaks the join, so that nothing then waits for a call that hangs. `onAll` does
   * not run, and `otherwise` gets each outcome: that failure, then those that came before it, and later the others as
   * they come. So it must be ready to undo a success.
   */
  join<R, S>(
    name: string,
    onAll: (tx: Transaction, outcomes: JoinedOutcome[]) => Immediate<R>,
    otherwise?: (tx: Transaction, outcome: JoinedOutcome) => Immediate<S>,
  ): Join {
    const join = new Join(name, otherwise === undefined);
    this.outcome(join.name, (tx, last) => {
      const joined = joinedIn(last);
      if (otherwise === undefined ? joined.isWhole : succeeded(joined)) {
        immediate(onAll(tx, joined.outcomes));
      } else if (otherwise === undefined) {
        throw new Error(`the join ${name} has broken, and needs its handler for that back`);
      } else {
        handOnSingly(tx, failuresFirst(joined), (outcome) => immediate(otherwise(tx, outcome)));
      }
    });
    return join;
  }

  /**
   * Declares a schedule, which must stay declared while any key has it. The handler gets the time for which it runs,
   * and its refusal is kept for an operator.
   */
  schedule<R>(
    name: string,
    options: Omit<CommandOptions<Date>, "input">,
    handler: (tx: Transaction, due: Date) => Immediate<R>,
  ): Schedule {
    const schedule = new Schedule(name);
    this.internal(schedule.name, { input: () => null }, (tx) => schedule.fire(tx));
    this.internal(`${schedule.name}/run`, { ...options, input: (due) => new Date(String(due)) }, (tx, due): unknown =>
      schedule.covers(tx, due) ? handler(tx, due) : "stopped",
    );
    return schedule;
  }

  /** Declares a signal, which must stay declared while any key awaits it. */
  signal<T extends NonNullable<unknown>>(name: string, handlers: SignalHandlers<T>): Signal<T> {
    const signal = new Signal(name, handlers);
    this.internal(signal.name, { input: () => null, destinations: handlers.destinations ?? [] }, (tx) =>
      signal.timeOut(tx),
    );
    return signal;
  }

  /**
   * Declares a saga, which must stay declared while any key has it. `onUndone` runs once all is undone, with the names
   * of the steps whose undos were refused.
   */
  saga<R>(name: string, onUndone: (tx: Transaction, refused: string[]) => Immediate<R>): Saga {
    return new Saga(name, (own, handler) => this.outcome(own, handler), onUndone);
  }

  /** Declares a workflow. While it is undone its state is `cancelling`, and then `cancelled`. */
  workflow<I extends NonNullable<unknown>>(flow: State, options: WorkflowOptions): Workflow<I> {
    return new Workflow(this, flow, options);
  }

  /** Gives the answer to one line of a primary's request. `serve` calls it, and so can a test. */
  answer(line: string): string {
    const question = parseJson(line) as Question;
    const { key, eventId, records, emitted = [], now } = question;
    const cause = question.kind === "outcome" ? "outcome" : (question.cause ?? (eventId ? "event" : "client"));
    const tx = new Run(this.name, key, eventId, cause, records, emitted, now, question.origin, (kind, name) => {
      if (!this.#handlers.has(`${kind} ${name}`)) throw new Error(this.#lacks(kind, name));
    });
    let ending: string;
    try {
      ending = this.#decide(tx, question);
    } catch (thrown) {
      ending = endingOf(thrown);
    }
    tx.end();
    if (tx.lackedTime) ending = '"failure":{"kind":"time"}';
    if (tx.asked.size > 0) ending += `,"asked":${JSON.stringify([...tx.asked])}`;
    return `{"read":${JSON.stringify([...tx.read])},${ending}}`;
  }

  #decide(tx: Run, question: Question): string {
    if (question.app !== this.name) throw new Error(`this worker runs ${this.name}, not ${question.app}`);
    const handler = this.#handlers.get(`${question.kind} ${question.name}`);
    if (handler === undefined) throw new Failure("missing", this.#lacks(question.kind, question.name));
    const lists = question.kind === "query" || question.name === "~relist" ? undefined : this.#lists;
    if (lists && question.origin === undefined) throw new Error("histories and lists need every node to be upgraded");
    const tracked = lists && new TrackedRun(this.name, tx, this.#history, lists);
    if (question.kind === "outcome") tracked?.hear(outcomeIn(question));
    const reply = writeJson(immediate(handler.run(tracked ?? tx, question)));
    tracked?.end(question.name);
    return `"reply":${reply},"destinations":${handler.destinations},"transact":${tx.transact()}`;
  }

  #add(kind: Kind, name: string, destinations: readonly string[], run: Handler["run"]): this {
    if (this.#handlers.has(`${kind} ${name}`)) throw new Error(`${this.name} declares the ${kind} ${name} twice`);
    this.#handlers.set(`${kind} ${name}`, { run, destinations: JSON.stringify(destinations) });
    return this;
  }

  #lacks(kind: Kind, name: string): string {
    return `${this.name} has no ${kind === "outcome" ? "outcome handler" : kind} named ${name}`;
  }
}

function checked<I>(given: unknown, options: CommandOptions<I>): I {
  let input: I;
  try {
    input = options.input(given);
  } catch (thrown) {
    throw new Failure("malformed", messageOf(thrown));
  }
  return immediate(input);
}

function outcomeIn({ input, context, joined }: Question): Outcome {
  const last = { ...(input as Outcome), context };
  if (joined === undefined) return last;
  const outcomes = joined.outcomes.map(({ outcome, ...place }) => ({ ...outcome, ...place }));
  return { ...last, joined: { isWhole: joined.isWhole, outcomes } };
}

function endingOf(thrown: unknown): string {
  if (thrown instanceof Refusal) {
    return `"refusal":${JSON.stringify({ status: thrown.status, detail: thrown.message })}`;
  }
  const failure =
    thrown instanceof Failure
      ? { kind: thrown.kind, detail: thrown.message }
      : { kind: "error", detail: inspect(thrown) };
  return `"failure":${JSON.stringify(failure)}`;
}
