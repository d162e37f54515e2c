import type { Records, Transaction } from "./transaction.js";

// The records by which stored effects say that they need their `once` names, as a jar has them. A call that is queued
// is sure to be emitted, so its name counts as taken. An undo may never be, so it only watches its name: that blocks
// nothing, but if another call takes the name, the node keeps it taken for good. A name's mark is the sum of these.
const QUEUED = 1;
const WATCHER = 2;

function markOf(records: Pick<Records, "get">, name: string): number {
  return records.get<number>(`~once/${name}`) ?? 0;
}

function set(tx: Transaction, name: string, mark: number): void {
  if (mark === 0) tx.delete(`~once/${name}`);
  else tx.put(`~once/${name}`, mark);
}

/** @internal */
export function isQueued(records: Pick<Records, "get">, name: string): boolean {
  return (markOf(records, name) & QUEUED) !== 0;
}

/** @internal */
export function queue(tx: Transaction, name: string): void {
  set(tx, name, markOf(tx, name) | QUEUED);
}

/** @internal */
export function dequeue(tx: Transaction, name: string): void {
  if (isQueued(tx, name)) set(tx, name, markOf(tx, name) - QUEUED);
}

function unwatch(tx: Transaction, name: string): void {
  if (markOf(tx, name) >= WATCHER) set(tx, name, markOf(tx, name) - WATCHER);
}

/**
 * @internal The names that one saga's stored undos watch. They have a stack of their own, so that forgetting the undos
 * need not read their bodies.
 */
export class UndoNames {
  /** That of the record with their count. Each name's record adds its number. */
  readonly #record: string;

  constructor(saga: string) {
    this.#record = `~once-of/${saga}`;
  }

  push(tx: Transaction, name: string | undefined): void {
    if (name === undefined) return;
    const count = this.#count(tx);
    tx.put(this.#record, count + 1);
    tx.put(`${this.#record}/${count}`, name);
    set(tx, name, markOf(tx, name) + WATCHER);
  }

  /** The undos that an earlier release stored come last, when the stack is empty. */
  pop(tx: Transaction, name: string | undefined): void {
    if (name === undefined) return;
    const left = this.#count(tx) - 1;
    if (left < 0) return;
    tx.delete(`${this.#record}/${left}`);
    if (left === 0) tx.delete(this.#record);
    else tx.put(this.#record, left);
    unwatch(tx, name);
  }

  clear(tx: Transaction): void {
    for (let number = this.#count(tx) - 1; number >= 0; number--) {
      const name = tx.get<string>(`${this.#record}/${number}`);
      if (name !== undefined) unwatch(tx, name);
      tx.delete(`${this.#record}/${number}`);
      tx.delete(this.#record);
    }
  }

  #count(records: Records): number {
    return records.get<number>(this.#record) ?? 0;
  }
}
