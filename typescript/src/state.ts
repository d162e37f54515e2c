import { Refusal } from "./errors.js";
import type { Records, Transaction } from "./transaction.js";

/** @internal The method of a transaction that notes changes of state. */
export const ENTERED = Symbol("entered");

interface Watcher {
  [ENTERED]?: (flow: string, state: string) => void;
}

/** The step that a key's flow has reached, kept as text in one permanent record. */
export class State<S extends string = string> {
  constructor(
    /** The record's name, and the flow's in a refusal, as in "the order is paid". */
    readonly name: string,
    /** The state of a key that lacks the record. */
    readonly initial: NoInfer<S>,
  ) {}

  of(records: Records): S {
    return records.get<S>(this.name) ?? this.initial;
  }

  /** Returns the present state if it is one of these, and otherwise refuses with a conflict that names it. */
  expect(records: Records, ...allowed: S[]): S {
    const state = this.of(records);
    if (!allowed.includes(state)) throw Refusal.conflict(`the ${this.name} is ${state}`);
    return state;
  }

  /** Stores a state and returns it, so that a command can reply with it. */
  enter(tx: Transaction, state: S): S {
    tx.put(this.name, state);
    (tx as Watcher)[ENTERED]?.(this.name, state);
    return state;
  }
}
