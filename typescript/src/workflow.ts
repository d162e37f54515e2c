import type { Application } from "./application.js";
import { Refusal } from "./errors.js";
import { immediate } from "./immediate.js";
import type { Saga } from "./saga.js";
import type { Signal } from "./signal.js";
import type { State } from "./state.js";
import type { Duration, JoinedOutcome, Outcome, Records, Transaction } from "./transaction.js";
import type { Waiting } from "./waiting.js";

/** Gives an effect, from the workflow's input or from one of its items. */
export type Action<T> = (tx: Transaction, input: T) => Waiting;

export interface WorkflowOptions {
  /** The state after its last stage. */
  done: string;
  /** The state in place of `cancelled`, if an undo was refused. */
  stuck: string;
  /** All that it can call. */
  destinations?: readonly string[];
}

/** A final stage that has failed, and the places of its refused effects among its items. */
interface Failure {
  stage: string;
  refused: number[];
}

interface Stage {
  state: string;
  isFinal: boolean;
  begin: (tx: Transaction) => void;
}

/**
 * Stages that a key goes through in the order of their declaration, each in a state of its own. Waits and stages with
 * an undo come first, and a refusal, a timeout or `cancel` among those undoes the successes so far. The later stages
 * are final. A stage must stay declared while any key is in it.
 */
export class Workflow<I extends NonNullable<unknown>> {
  /** That of the record of a failure, and the start of all its other names. */
  readonly #name: string;
  readonly #saga: Saga;
  readonly #stages: Stage[] = [];
  readonly #signals: { cancel(tx: Transaction): void }[] = [];
  readonly #listeners: ((tx: Transaction, state: string) => unknown)[] = [];

  /** @internal */
  constructor(
    private readonly app: Application,
    private readonly flow: State,
    private readonly options: WorkflowOptions,
  ) {
    this.#name = `~workflow/${flow.name}`;
    this.#saga = app.saga(flow.name, (tx, refused) => this.#enter(tx, refused.length ? options.stuck : "cancelled"));
  }

  /** Has each change of state told, as to a sequence of events. */
  onEntered(listener: (tx: Transaction, state: string) => unknown): void {
    this.#listeners.push(listener);
  }

  /** Adds a stage of one call or message. With the state that a refusal leads to in place of an undo, it is final. */
  step(state: string, action: Action<I>, otherwise: Action<I> | string): void {
    this.each(state, (input) => [input], action, otherwise);
  }

  /** Adds a stage that joins an effect for each item. */
  each<T>(state: string, items: (input: I) => readonly T[], action: Action<T>, otherwise: Action<T> | string): void {
    const itemsOf = (tx: Transaction) => immediate(items(this.resultOf(tx, this.flow.initial) as I));
    const at = (of: Action<T>) => (tx: Transaction, place: number) => immediate(of(tx, itemsOf(tx)[place] as T));
    const placesOf = (tx: Transaction) => [...itemsOf(tx).keys()];
    if (typeof otherwise === "string") this.#addFinal(state, placesOf, at(action), otherwise);
    else this.#addUndoable(state, placesOf, at(action), at(otherwise));
  }

  /** Adds a stage that ends once the signal is given, even beforehand. */
  await<T extends NonNullable<unknown>>(state: string, timeout: Duration): Signal<T> {
    const signal = this.app.signal<T>(`${this.flow.name}/${state}`, {
      onValue: (tx, value) => {
        tx.put(`${this.#name}/${state}`, value);
        this.#goOnAfter(tx, state);
      },
      onTimeout: (tx) => this.#undo(tx),
      destinations: this.options.destinations ?? [],
    });
    this.#add({ state, isFinal: false, begin: (tx) => signal.await(tx, timeout) });
    this.#signals.push(signal);
    return signal;
  }

  /** Stores the input, begins the first stage, and returns the state. It refuses unless that was the initial one. */
  start(tx: Transaction, input: I): string {
    tx.put(`${this.#name}/${this.flow.expect(tx, this.flow.initial)}`, input);
    this.#goTo(tx, 0);
    return this.flow.of(tx);
  }

  /** Begins to undo, and returns the state. It refuses unless the stage can be undone. */
  cancel(tx: Transaction): string {
    this.flow.expect(tx, ...this.#stages.filter((it) => !it.isFinal).map((it) => it.state));
    this.#undo(tx);
    return this.flow.of(tx);
  }

  /** Emits a failed final stage's refused effects again, and returns the state. Or it refuses. */
  retry(tx: Transaction): string {
    const failed = tx.get<Failure>(this.#name);
    const state = this.flow.of(tx);
    if (failed === undefined || failed.stage === state) throw Refusal.conflict(`the ${this.flow.name} is ${state}`);
    this.#goTo(tx, this.#indexOf(failed.stage));
    return this.flow.of(tx);
  }

  /** What has ended a state: the input, a wait's value, or the body of a `step`'s or a first item's success. */
  resultOf<T>(records: Records, state: string): T | undefined {
    return records.get<T>(`${this.#name}/${state}`);
  }

  #addUndoable(state: string, places: (tx: Transaction) => number[], action: Action<number>, undo: Action<number>) {
    const undoOf = (tx: Transaction, success: Outcome) => {
      const { index } = success as JoinedOutcome;
      this.#keep(tx, state, index, success);
      return undo(tx, index);
    };
    const step = this.#saga.step(state, undoOf, (tx) => this.#undo(tx));
    const join = this.#saga.join(state, (tx) => this.#goOnAfter(tx, state));
    const begin = (tx: Transaction) => {
      const parts = places(tx).map((place) => step.with(action(tx, place)));
      if (parts.length === 0) this.#goOnAfter(tx, state);
      else join.start(tx, parts);
    };
    this.#add({ state, isFinal: false, begin });
  }

  #addFinal(state: string, all: (tx: Transaction) => number[], action: Action<number>, failed: string) {
    const places = (tx: Transaction) => tx.get<Failure>(this.#name)?.refused ?? all(tx);
    const join = this.app.join(`${this.flow.name}/${state}`, (tx, outcomes) => {
      const refused: number[] = [];
      for (const [index, place] of places(tx).entries()) {
        if (outcomes[index]?.state === "succeeded") this.#keep(tx, state, place, outcomes[index]);
        else refused.push(place);
      }
      if (refused.length === 0) {
        tx.delete(this.#name);
        this.#goOnAfter(tx, state);
      } else {
        tx.put(this.#name, { stage: state, refused });
        this.#enter(tx, failed);
      }
    });
    const begin = (tx: Transaction) => {
      const effects = places(tx).map((place) => action(tx, place));
      if (effects.length === 0) this.#goOnAfter(tx, state);
      else join.emit(tx, effects);
    };
    this.#add({ state, isFinal: true, begin });
  }

  #add(stage: Stage): void {
    const taken = [this.flow.initial, this.options.done, this.options.stuck, "cancelling", "cancelled"];
    if (this.#indexOf(stage.state) >= 0 || taken.includes(stage.state)) {
      throw new TypeError(`the stage ${stage.state} needs a state of its own`);
    }
    if (!stage.isFinal && this.#stages.some((it) => it.isFinal)) {
      throw new TypeError(`the stage ${stage.state} can be cancelled, so it must come before the final ones`);
    }
    this.#stages.push(stage);
  }

  #keep(tx: Transaction, state: string, place: number, { body }: Outcome): void {
    if (place === 0 && body !== undefined && body !== null) {
      tx.put(`${this.#name}/${state}`, body);
    }
  }

  #goOnAfter(tx: Transaction, state: string): void {
    this.#goTo(tx, this.#indexOf(state) + 1);
  }

  #goTo(tx: Transaction, index: number): void {
    const stage = this.#stages[index];
    if (stage?.isFinal !== false) this.#saga.commit(tx);
    this.#enter(tx, stage?.state ?? this.options.done);
    stage?.begin(tx);
  }

  #undo(tx: Transaction): void {
    this.#enter(tx, "cancelling");
    for (const signal of this.#signals) signal.cancel(tx);
    this.#saga.undo(tx);
  }

  #enter(tx: Transaction, state: string): void {
    this.flow.enter(tx, state);
    for (const listener of this.#listeners) immediate(listener(tx, state));
  }

  #indexOf(state: string): number {
    return this.#stages.findIndex((it) => it.state === state);
  }
}
