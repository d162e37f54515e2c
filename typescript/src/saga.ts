import { Refusal } from "./errors.js";
import { immediate } from "./immediate.js";
import { failuresFirst, handOnSingly, joinedIn, succeeded } from "./join.js";
import { UndoNames } from "./once-marks.js";
import type { Call, JoinedOutcome, Message, Outcome, Records, Transaction } from "./transaction.js";
import { emit, isSpent, onceOf, type Stored, stored, type Waiting } from "./waiting.js";

type OutcomeHandler = (tx: Transaction, outcome: Outcome) => unknown;

/** A key's saga. It has no record while it has nothing open and nothing to undo. */
interface Progress {
  /** How many steps or undos await their answers. */
  open: number;
  /** How many undos are stored. */
  done: number;
  isUndoing: boolean;
  /** The steps whose undos were refused. */
  refused: string[];
}

/** In earlier releases, a purge left the steps of its own run uncounted. */
function stillOpen(beforeAnswer: Progress): number {
  return Math.max(0, beforeAnswer.open - 1);
}

/** One kind of step. A key may have many of it open at once. */
export interface Step {
  /** Emits the step's call or message. It refuses with a conflict while the saga is being undone. */
  start(tx: Transaction, effect: Waiting): void;
  /** This step as one of several, for a join's `start`. */
  with(effect: Waiting): Part;
}

/** A step and its effect. */
export interface Part {
  readonly step: string;
  readonly effect: Waiting;
}

/** One kind of join of steps. */
export interface Steps {
  /** Starts from 1 to 32 of its saga's steps at once. It refuses with a conflict while the saga is being undone. */
  start(tx: Transaction, parts: readonly Part[]): void;
}

/** An answered step. In a join, which run stores its undo depends on timing, so that has its origin from the start. */
interface Answered {
  step: string;
  origin: string;
  outcome: Outcome;
}

/**
 * Steps that can be undone at any moment. Undoing cancels the open steps and waits for their answers, and then undoes
 * each success, the latest first and one at a time.
 */
export class Saga {
  /** That of its record, of its open calls, and of its undos' outcome handler. */
  readonly #name: string;
  readonly #undoNames: UndoNames;
  readonly #steps = new Map<
    string,
    { undo: (tx: Transaction, success: Outcome) => Waiting; handler: OutcomeHandler }
  >();

  /** @internal */
  constructor(
    private readonly label: string,
    private readonly declare: (name: string, handler: OutcomeHandler) => void,
    private readonly onUndone: (tx: Transaction, refused: string[]) => unknown,
  ) {
    if (label.includes("/")) throw new TypeError(`the name of the saga ${label} has a /`);
    this.#name = `~saga/${label}`;
    this.#undoNames = new UndoNames(label);
    declare(this.#name, (tx, { state, context }) => {
      const it = this.#progressOf(tx);
      const refused = state === "succeeded" ? it.refused : [...it.refused, context];
      this.#goBack(tx, { ...it, open: stillOpen(it), refused });
    });
  }

  /**
   * Declares a step. `undo` gives the effect that undoes a success, from that success. `handler` gets the outcome,
   * unless the saga is being undone by then. An undo counts as refused if it has a `once` name that the key has emitted
   * by its turn.
   */
  step(name: string, undo: (tx: Transaction, success: Outcome) => Waiting, handler: OutcomeHandler): Step {
    const own = `${this.#name}/${name}`;
    this.declare(own, (tx, outcome) => this.#onAnswered(tx, { step: name, origin: tx.newOrigin(), outcome }));
    this.#steps.set(name, { undo, handler });
    return {
      start: (tx, given) => {
        const effect = this.#cancellable(given, own);
        const it = this.#goingForward(tx);
        if ("destination" in effect) tx.call(effect);
        else tx.send(effect);
        this.#countOpen(tx, it, 1);
      },
      with: (effect) => ({ step: name, effect }),
    };
  }

  /**
   * Declares a join of steps. `onSuccess` runs once if they all succeed, in place of their own handlers and with the
   * outcomes in order, unless the saga is being undone by then. If one fails, each outcome goes to its own step's
   * handler instead: the failure first, and the others as they come.
   */
  join(name: string, onSuccess: (tx: Transaction, outcomes: JoinedOutcome[]) => unknown): Steps {
    const own = `~saga-join/${this.label}/${name}`;
    this.declare(own, (tx, last) => {
      const joined = joinedIn(last);
      const parts = failuresFirst(joined).map((outcome) => {
        const [step, origin, context] = JSON.parse(outcome.context) as [string, string, string];
        return { step, origin, index: outcome.index, outcome: { ...outcome, context } };
      });
      if (succeeded(joined) && !this.#progressOf(tx).isUndoing) {
        for (const part of parts) this.#save(tx, this.#count(tx, this.#progressOf(tx), part));
        immediate(
          onSuccess(
            tx,
            parts.map((it) => it.outcome),
          ),
        );
      } else {
        handOnSingly(tx, parts, (part) => this.#onAnswered(tx, part));
      }
    });
    return {
      start: (tx, parts) => {
        const it = this.#goingForward(tx);
        const effects = parts.map(({ step, effect }) => {
          this.#stepNamed(step);
          return {
            ...this.#cancellable(effect, own),
            context: JSON.stringify([step, tx.newOrigin(), effect.context ?? ""]),
          };
        });
        tx.emitJoined(effects, false);
        this.#countOpen(tx, it, parts.length);
      },
    };
  }

  /** How many steps await their answers. In a step's handler, its own is not among them. */
  openSteps(records: Records): number {
    const it = this.#progressOf(records);
    return it.isUndoing ? 0 : it.open;
  }

  /**
   * Begins to undo, unless that has begun. With nothing to undo or await, `onUndone` runs within this call, so change
   * the key's state before it.
   */
  undo(tx: Transaction): void {
    const it = this.#progressOf(tx);
    if (it.isUndoing) return;
    if (it.open > 0) tx.cancel(this.#name);
    this.#goBack(tx, { ...it, isUndoing: true });
  }

  /** Makes the successes so far final, by forgetting their undos. It refuses while the saga is being undone. */
  commit(tx: Transaction): void {
    const it = this.#goingForward(tx);
    for (let number = 0; number < it.done; number++) tx.delete(`${this.#name}/${number}`);
    if (it.done > 0) this.#undoNames.clear(tx);
    this.#save(tx, { ...it, done: 0 });
  }

  #onAnswered(tx: Transaction, answered: Answered): void {
    const it = this.#count(tx, this.#progressOf(tx), answered);
    if (it.isUndoing) {
      this.#goBack(tx, it);
    } else {
      this.#save(tx, it);
      immediate(this.#stepNamed(answered.step).handler(tx, answered.outcome));
    }
  }

  /** Stores the undo of a success. */
  #count(tx: Transaction, it: Progress, { step, origin, outcome }: Answered): Progress {
    if (outcome.state !== "succeeded") return { ...it, open: stillOpen(it) };
    const undo = { ...immediate(this.#stepNamed(step).undo(tx, outcome)), context: step };
    const record = stored(tx, undo, this.#name, origin);
    tx.put(`${this.#name}/${it.done}`, record);
    this.#undoNames.push(tx, onceOf(record));
    return { ...it, open: stillOpen(it), done: it.done + 1 };
  }

  /** A run's own steps outlast its purge, so they are counted again then. */
  #countOpen(tx: Transaction, it: Progress, started: number): void {
    this.#save(tx, { ...it, open: it.open + started });
    tx.afterPurge(() => this.#countOpen(tx, this.#progressOf(tx), started));
  }

  #stepNamed(name: string) {
    const step = this.#steps.get(name);
    if (step === undefined) throw new Error(`the ${this.label} has no step named ${name}`);
    return step;
  }

  #cancellable(effect: Waiting, handler: string): Call | Message {
    if (["handler", "name"].some((field) => Reflect.get(effect, field) !== undefined)) {
      throw new TypeError("a step's effect takes no handler or name");
    }
    return "destination" in effect ? { ...effect, name: this.#name, handler } : { ...effect, handler };
  }

  #goBack(tx: Transaction, it: Progress): void {
    if (it.open > 0) {
      this.#save(tx, it);
      return;
    }
    const refused = [...it.refused];
    for (let number = it.done - 1; number >= 0; number--) {
      const last = `${this.#name}/${number}`;
      const record = tx.get<Stored>(last);
      if (record === undefined) throw new Error(`the record ${last} is missing`);
      tx.delete(last);
      this.#undoNames.pop(tx, onceOf(record));
      if (!isSpent(tx, record)) {
        emit(tx, record, this.#name);
        this.#save(tx, { ...it, open: 1, done: number, refused });
        // A purge ends the saga, so nothing then awaits this undo's answer.
        tx.afterPurge(() => emit(tx, record, undefined));
        return;
      }
      refused.push(record.effect.context ?? "");
      this.#readAhead(tx, number, refused.length - it.refused.length);
    }
    tx.delete(this.#name);
    immediate(this.onUndone(tx, refused));
  }

  /**
   * Each record and each name that a run is the first to ask for costs another run, of which there are only 64. So
   * whenever the number of spent undos has doubled, it asks for as many again.
   */
  #readAhead(tx: Transaction, below: number, spent: number): void {
    if (!Number.isInteger(Math.log2(spent))) return;
    for (let number = below - 1; number >= Math.max(0, below - spent); number--) {
      const record = tx.get<Stored>(`${this.#name}/${number}`);
      if (record !== undefined) isSpent(tx, record);
    }
  }

  #goingForward(records: Records): Progress {
    const it = this.#progressOf(records);
    if (it.isUndoing) throw Refusal.conflict(`the ${this.label} is being undone`);
    return it;
  }

  #progressOf(records: Records): Progress {
    return records.get<Progress>(this.#name) ?? { open: 0, done: 0, isUndoing: false, refused: [] };
  }

  #save(tx: Transaction, it: Progress): void {
    if (it.open === 0 && it.done === 0) tx.delete(this.#name);
    else tx.put(this.#name, it);
  }
}
