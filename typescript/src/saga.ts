import { Refusal } from "./errors.js";
import { immediate } from "./immediate.js";
import type { Call, Message, Outcome, Records, Transaction } from "./transaction.js";
import { emit, isSpent, type Stored, stored, type Waiting } from "./waiting.js";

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

/** A run that starts a step and then purges its key leaves that step uncounted. */
function stillOpen(beforeAnswer: Progress): number {
  return Math.max(0, beforeAnswer.open - 1);
}

/** One kind of step. A key may have many of it open at once. */
export interface Step {
  /** Emits the step's call or message. It refuses with a conflict while the saga is being undone. */
  start(tx: Transaction, effect: Omit<Call, "handler" | "name"> | Omit<Message, "handler">): void;
}

/**
 * Steps that can be undone at any moment. Undoing cancels the open steps and waits for their answers, and then undoes
 * each success, the latest first and one at a time.
 */
export class Saga {
  /** That of its record, of its open calls, and of its undos' outcome handler. */
  readonly #name: string;

  /** @internal */
  constructor(
    private readonly label: string,
    private readonly declare: (name: string, handler: OutcomeHandler) => void,
    private readonly onUndone: (tx: Transaction, refused: string[]) => unknown,
  ) {
    if (label.includes("/")) throw new TypeError(`the name of the saga ${label} has a /`);
    this.#name = `~saga/${label}`;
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
    this.declare(own, (tx, outcome) => {
      const it = this.#progressOf(tx);
      it.open = stillOpen(it);
      if (outcome.state === "succeeded") {
        const record = stored(tx, { ...immediate(undo(tx, outcome)), context: name });
        tx.check({ ...record.effect, handler: this.#name });
        tx.put(`${this.#name}/${it.done++}`, record);
      }
      if (it.isUndoing) return this.#goBack(tx, it);
      this.#save(tx, it);
      return handler(tx, outcome);
    });
    return {
      start: (tx, effect) => {
        if (["handler", "name"].some((field) => Reflect.get(effect, field) !== undefined)) {
          throw new TypeError("a step's effect takes no handler or name");
        }
        const it = this.#goingForward(tx);
        if ("destination" in effect) tx.call({ ...effect, name: this.#name, handler: own });
        else tx.send({ ...effect, handler: own });
        this.#save(tx, { ...it, open: it.open + 1 });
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
    this.#save(tx, { ...it, done: 0 });
  }

  #goBack(tx: Transaction, it: Progress): void {
    if (it.open > 0) {
      this.#save(tx, it);
    } else if (it.done > 0) {
      const last = `${this.#name}/${it.done - 1}`;
      const record = tx.get<Stored>(last);
      if (record === undefined) throw new Error(`the record ${last} is missing`);
      tx.delete(last);
      if (isSpent(tx, record)) {
        this.#goBack(tx, { ...it, done: it.done - 1, refused: [...it.refused, record.effect.context ?? ""] });
      } else {
        emit(tx, record, this.#name);
        this.#save(tx, { ...it, open: 1, done: it.done - 1 });
      }
    } else {
      tx.delete(this.#name);
      immediate(this.onUndone(tx, it.refused));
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
