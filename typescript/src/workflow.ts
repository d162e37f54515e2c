import type { Application } from "./application.js";
import { Refusal } from "./errors.js";
import { immediate } from "./immediate.js";
import { writeJson } from "./json.js";
import type { Saga } from "./saga.js";
import { earlyValue, isAwaited, type Signal } from "./signal.js";
import { digestOfText, StageItems, type StoredItem } from "./stage-items.js";
import { StageResults } from "./stage-results.js";
import type { State } from "./state.js";
import type { Duration, JoinedOutcome, Outcome, Records, Transaction } from "./transaction.js";
import type { Waiting } from "./waiting.js";
import { before, caughtUp, missingAhead, type Progress, pass } from "./workflow-progress.js";

/** Gives an effect, from the workflow's input or from one of its items. */
export type Action<T> = (tx: Transaction, input: T) => Waiting;

export interface WorkflowOptions {
  /** The state after its last stage. */
  done: string;
  /** The state in place of `cancelled`, if an undo was refused or something could not be undone. */
  stuck: string;
  /** All that it can call. */
  destinations?: readonly string[];
}

/**
 * A stage that has failed, and the places of its refused effects among its stored items. It stays while those are
 * retried. The package of feature level 12 reads and writes it too.
 */
interface Failure {
  stage: string;
  refused: number[];
}

interface Stage {
  state: string;
  /** The state to which a refusal leads, if it is final. */
  failed?: string | undefined;
  /** What it awaits, if it is a wait. */
  signal?: { cancel(tx: Transaction): void };
  /** It retries the stage, if the progress says that it has failed. */
  begin: (tx: Transaction, progress: Progress) => void;
}

/**
 * Stages that a key goes through in the order of their declaration, each in a state of its own. Waits and stages with
 * an undo come first, and a refusal, a timeout or `cancel` among those undoes the successes so far. The later stages
 * are final.
 *
 * A key stores the stages that it has planned and passed, and its present stage's items. So new code may add, move or
 * remove stages while keys are under way, and none runs twice. A run fails if the code lacks the stage that its key is
 * in or has failed in, or if a new stage may be a missing one that has moved.
 */
export class Workflow<I extends NonNullable<unknown>> {
  readonly #failureName: string;
  readonly #progressName: string;
  /** That of a record by which an application vouches for the places of a failure of level 12. */
  readonly #sameOrderName: string;
  readonly #results: StageResults;
  readonly #saga: Saga;
  readonly #stages = new Map<string, Stage>();
  readonly #listeners: ((tx: Transaction, state: string) => unknown)[] = [];

  /** @internal */
  constructor(
    private readonly app: Application,
    private readonly flow: State,
    private readonly options: WorkflowOptions,
  ) {
    this.#failureName = `~workflow/${flow.name}`;
    this.#progressName = `${this.#failureName}/~progress`;
    this.#sameOrderName = `${this.#failureName}/~same-order`;
    this.#results = new StageResults(`${this.#failureName}/`);
    this.#saga = app.saga(flow.name, (tx, refused) => this.#onUndone(tx, refused));
  }

  /**
   * Has each change of state told, as to a sequence of events. If the listener cancels or purges, the stage that was
   * entered does not begin, and later listeners do not hear of it.
   */
  onEntered(listener: (tx: Transaction, state: string) => unknown): void {
    this.#listeners.push(listener);
  }

  /** Adds a stage of one call or message. With the state that a refusal leads to in place of an undo, it is final. */
  step(state: string, action: Action<I>, otherwise: Action<I> | string): void {
    this.#addEffects(new StageItems(state, (input: I) => [input], true), action, otherwise);
  }

  /**
   * Adds a stage that joins an effect for each item. An undo or a retry gets the item with which the stage began, and
   * an undo's `resultOf` is that item's.
   */
  each<T>(state: string, items: (input: I) => readonly T[], action: Action<T>, otherwise: Action<T> | string): void {
    this.#addEffects(new StageItems(state, items, false), action, otherwise);
  }

  /** Adds a stage that ends once the signal is given, even beforehand. */
  await<T extends NonNullable<unknown>>(state: string, timeout: Duration): Signal<T> {
    const signal = this.app.signal<T>(this.#labelOf(state), {
      onValue: (tx, value) => {
        this.#results.putValue(tx, state, value);
        this.#pass(tx, state);
      },
      onTimeout: (tx) => this.#undo(tx, state),
      destinations: this.options.destinations ?? [],
    });
    signal.checkEarly = (tx) => this.#checkEarlyValue(tx, state);
    const begin = (tx: Transaction, progress: Progress) => {
      if (progress.failedIn !== undefined) throw this.#lacks(state);
      if (this.#enterStage(tx, progress, state, [])) signal.await(tx, timeout);
    };
    this.#add({ state, signal, begin });
    return signal;
  }

  /** Stores the input, begins the first stage, and returns the state. It refuses unless that was the initial one. */
  start(tx: Transaction, input: I): string {
    const initial = this.flow.expect(tx, this.flow.initial);
    if (this.#results.has(tx, initial)) {
      tx.delete(this.#failureName);
      for (const state of this.#stages.keys()) this.#results.forget(tx, state);
    }
    this.#results.putValue(tx, initial, input);
    this.#goOn(tx, before(this.#digestOfInput(tx), this.#declared()));
    return this.flow.of(tx);
  }

  /**
   * Begins to undo, and returns the state. It refuses outside the stages, once a final one has begun, and once the wait
   * before the final ones has its value, even an early one.
   */
  cancel(tx: Transaction): string {
    const state = this.flow.of(tx);
    const stage = this.#stages.get(state);
    if (stage === undefined && this.#stored(tx)?.stage === state) throw this.#lacks(state);
    if (stage === undefined || stage.failed !== undefined || this.#failureIn(tx, state)) throw this.#conflict(state);
    if (this.#isBeyondUndoing(tx, this.#progressIn(tx, state))) {
      throw this.#conflict(`${state}, and can no longer be cancelled`);
    }
    this.#undo(tx, state);
    return this.flow.of(tx);
  }

  /**
   * Emits a failed stage's refused effects again, and returns the state. It refuses unless the key is still in the
   * state to which that failure led.
   */
  retry(tx: Transaction): string {
    const state = this.flow.of(tx);
    const failure = this.#failureIn(tx, state);
    if (failure === undefined) throw this.#conflict(state);
    this.#stageOf(failure.stage).begin(tx, { ...this.#progressIn(tx, failure.stage), failedIn: state });
    return this.flow.of(tx);
  }

  /**
   * What has ended a state: the input, a wait's value, or the answer to a `step` or a first item. An answer that is not
   * JSON is a string, or a `Buffer` if it is not UTF-8. It throws for one that was cut short.
   */
  resultOf<T>(records: Records, state: string): T | undefined {
    return this.#results.get(records, state) as T | undefined;
  }

  #addEffects<T>(items: StageItems<I, T>, action: Action<T>, otherwise: Action<T> | string): void {
    const state = items.stage;
    const failed = typeof otherwise === "string" ? otherwise : undefined;
    const emit =
      typeof otherwise === "string" ? this.#finalJoin(state, otherwise) : this.#undoableJoin(items, otherwise);
    const begin = (tx: Transaction, progress: Progress) => {
      const refused = progress.failedIn === undefined ? undefined : tx.get<Failure>(this.#failureName)?.refused;
      const retried = refused && (progress.items ?? this.#recover(tx, items));
      const due = refused?.map((place) => items.at(this.#inputOf(tx), retried, place)) ?? items.of(this.#inputOf(tx));
      if (!this.#enterStage(tx, progress, state, retried ?? items.store(due))) return;
      const effects = due.map((item) => immediate(action(tx, item)));
      if (effects.length === 0) this.#pass(tx, state);
      else emit(tx, effects);
    };
    this.#add({ state, failed, begin });
  }

  #undoableJoin<T>(items: StageItems<I, T>, undo: Action<T>) {
    const state = items.stage;
    const undoOf = (tx: Transaction, success: Outcome) => {
      const failure = tx.get<Failure>(this.#failureName);
      const place = placeOf(success as JoinedOutcome, failure?.stage === state ? failure : undefined);
      const item = items.at(this.#inputOf(tx), this.#progressIn(tx, state).items, place);
      this.#results.putAnswer(tx, state, place, success);
      return this.#results.undo(state, success, () => immediate(undo(tx, item)));
    };
    const step = this.#saga.step(state, undoOf, (tx) => this.#undo(tx, state));
    const join = this.#saga.join(state, (tx) => this.#pass(tx, state));
    return (tx: Transaction, effects: Waiting[]) => join.start(tx, effects.map(step.with));
  }

  #finalJoin(state: string, failed: string) {
    const join = this.app.join(this.#labelOf(state), (tx, outcomes) => {
      const retried = tx.get<Failure>(this.#failureName);
      const refused: number[] = [];
      for (const [index, outcome] of outcomes.entries()) {
        const place = placeOf({ index }, retried);
        if (outcome.state === "succeeded") this.#results.putAnswer(tx, state, place, outcome);
        else refused.push(place);
      }
      if (refused.length === 0) {
        this.#pass(tx, state);
      } else {
        tx.put(this.#failureName, { stage: state, refused });
        tx.put(this.#progressName, { ...this.#progressIn(tx, state), failedIn: failed });
        this.#enter(tx, failed);
      }
    });
    return (tx: Transaction, effects: Waiting[]) => join.emit(tx, effects);
  }

  /** The items of a failed stage that the package of level 12 began. They are never guessed. */
  #recover<T>(tx: Transaction, items: StageItems<I, T>): StoredItem[] {
    if (tx.get(this.#sameOrderName) !== undefined) {
      tx.delete(this.#sameOrderName);
    } else if (!items.areInStoredOrder(this.#inputOf(tx))) {
      throw this.#conflict(
        `${this.flow.of(tx)}, but an earlier release stored only the places of the items that ${items.stage} refused. ` +
          `If the stage still gives the same items in the same order, put true in the record ${this.#sameOrderName}, and retry`,
      );
    }
    return items.store(items.of(this.#inputOf(tx)));
  }

  /** Fails the run if the value may be meant for a wait that the key knows by another name. */
  #checkEarlyValue(tx: Transaction, wait: string): void {
    const present = this.flow.of(tx);
    if (!this.#stages.get(present)?.signal && isAwaited(tx, this.#labelOf(present))) throw this.#lacks(present);
    const progress = this.#stored(tx);
    const [missing] = progress && !progress.planned.includes(wait) ? missingAhead(progress, this.#declared()) : [];
    if (missing !== undefined) throw this.#lacks(missing);
  }

  #add(stage: Stage): void {
    const taken = [this.flow.initial, this.options.done, this.options.stuck, "cancelling", "cancelled"];
    if (this.#stages.has(stage.state) || stage.state.startsWith("~") || taken.includes(stage.state)) {
      throw new TypeError(`the stage ${stage.state} needs a state of its own`);
    }
    if (stage.failed === undefined && [...this.#stages.values()].some((it) => it.failed !== undefined)) {
      throw new TypeError(`the stage ${stage.state} can be cancelled, so it must come before the final ones`);
    }
    this.#stages.set(stage.state, stage);
  }

  #pass(tx: Transaction, state: string): void {
    this.#forgetFailure(tx);
    const hasEarlyValue = (wait: string) => earlyValue(tx, this.#labelOf(wait)) !== undefined;
    this.#goOn(tx, pass(this.#progressIn(tx, state), this.#declared(), hasEarlyValue));
  }

  #goOn(tx: Transaction, progress: Progress): void {
    const [next] = this.#ahead(progress);
    if (next === undefined) {
      this.#saga.commit(tx);
      tx.delete(this.#progressName);
      this.#enter(tx, this.options.done);
    } else if (this.#results.has(tx, next.state) && !this.#canRunAgain()) {
      // Only a key that the package of level 12 has moved on can have passed a stage unrecorded.
      throw new Error(`this key has been through the stage ${next.state}; deploy the stages in their earlier order`);
    } else {
      next.begin(tx, progress);
    }
  }

  /** Whether a key can come back to the initial state. Level 12 left the earlier run's results. */
  #canRunAgain(): boolean {
    const failed = [...this.#stages.values()].map((it) => it.failed);
    return [this.options.done, this.options.stuck, "cancelled", ...failed].includes(this.flow.initial);
  }

  /** Returns false if a listener has ended the stage before it could begin. */
  #enterStage(tx: Transaction, progress: Progress, stage: string, items: StoredItem[]): boolean {
    const isFinalStage = this.#stageOf(stage).failed !== undefined;
    if (isFinalStage) this.#saga.commit(tx);
    const isFinal = progress.isFinal || isFinalStage || progress.failedIn !== undefined;
    tx.put(this.#progressName, { ...progress, stage, items, failedIn: undefined, isFinal });
    return this.#enter(tx, stage);
  }

  #isBeyondUndoing(tx: Transaction, progress: Progress): boolean {
    const last = this.#ahead(progress).findLast((it) => it.failed === undefined);
    const waits = [...missingAhead(progress, this.#declared()), ...(last?.signal ? [last.state] : [])];
    return progress.isFinal || waits.some((wait) => earlyValue(tx, this.#labelOf(wait)) !== undefined);
  }

  #undo(tx: Transaction, present: string): void {
    const progress = this.#progressIn(tx, present);
    tx.put(this.#progressName, { ...progress, isFinal: this.#isBeyondUndoing(tx, progress) });
    for (const { state, signal } of this.#stages.values()) {
      const early = signal && earlyValue(tx, this.#labelOf(state));
      if (early !== undefined && !this.#results.has(tx, state)) this.#results.putValue(tx, state, early);
      signal?.cancel(tx);
    }
    if (this.#enter(tx, "cancelling")) this.#saga.undo(tx);
  }

  #onUndone(tx: Transaction, refused: string[]): void {
    const isWhole = refused.length === 0 && !this.#stored(tx)?.isFinal;
    this.#forgetFailure(tx);
    tx.delete(this.#progressName);
    this.#enter(tx, isWhole ? "cancelled" : this.options.stuck);
  }

  /** Returns whether the listeners have left the key in that state. */
  #enter(tx: Transaction, state: string): boolean {
    this.flow.enter(tx, state);
    for (const listener of this.#listeners) {
      if (!this.#stages.has(state) || this.flow.of(tx) === state) immediate(listener(tx, state));
    }
    return this.flow.of(tx) === state;
  }

  /** The progress of a key that is known to be in a stage, or to have failed in it. */
  #progressIn(tx: Transaction, state: string): Progress {
    const isFinalStage = this.#stageOf(state).failed !== undefined;
    const progress = this.#stored(tx) ?? before(this.#digestOfInput(tx), this.#declared());
    return progress.stage === state ? progress : caughtUp(progress, state, isFinalStage, this.#declared());
  }

  #stored(records: Records): Progress | undefined {
    const progress = records.get<Progress>(this.#progressName);
    return progress !== undefined && progress.input === this.#digestOfInput(records) ? progress : undefined;
  }

  /** The failure that has led to this state. */
  #failureIn(tx: Transaction, state: string): Failure | undefined {
    const failure = tx.get<Failure>(this.#failureName);
    if (failure === undefined) return undefined;
    const progress = this.#stored(tx);
    // The package of level 12 does not store that state. In the stage's own, a retry may be open.
    const declared = state === failure.stage ? undefined : this.#stages.get(failure.stage)?.failed;
    const failedIn = (progress?.stage === failure.stage ? progress.failedIn : undefined) ?? declared;
    return failedIn === state ? failure : undefined;
  }

  #forgetFailure(tx: Transaction): void {
    if (tx.get(this.#failureName) !== undefined) tx.delete(this.#failureName);
  }

  #ahead(progress: Progress): Stage[] {
    return [...this.#stages.values()].filter((it) => !progress.passed.includes(it.state));
  }

  #declared(): string[] {
    return [...this.#stages.keys()];
  }

  #stageOf(state: string): Stage {
    const stage = this.#stages.get(state);
    if (stage === undefined) throw this.#lacks(state);
    return stage;
  }

  /** The name of a stage's signal or join. */
  #labelOf(state: string): string {
    return `${this.flow.name}/${state}`;
  }

  #inputOf(records: Records): I {
    return this.#results.get(records, this.flow.initial) as I;
  }

  #digestOfInput(records: Records): string {
    return digestOfText(writeJson(this.#inputOf(records)));
  }

  #conflict(state: string): Refusal {
    return Refusal.conflict(`the ${this.flow.name} is ${state}`);
  }

  #lacks(state: string): Error {
    return new Error(
      `this key's ${this.flow.name} needs the stage ${state} as it was declared; deploy code that has it`,
    );
  }
}

function placeOf({ index }: { index: number }, retried: Failure | undefined): number {
  const place = retried === undefined ? index : retried.refused[index];
  if (place === undefined) throw new Error(`the stage ${retried?.stage} has more answers than retried effects`);
  return place;
}
