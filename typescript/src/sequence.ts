import { Refusal } from "./errors.js";
import type { Transaction } from "./transaction.js";
import { emit, isSpent, type Stored, stored, type Waiting } from "./waiting.js";

/** It exists while an effect is open. Those from `next` to before `end` wait. */
interface Queue {
  next: number;
  end: number;
}

/**
 * Effects that leave a key in the order of their emission. Each is sent only once the one before it has its final
 * answer, so an effect that is stuck holds up the later ones of its key, and no others.
 */
export class Sequence {
  /** @internal That of its queue's record, and of its outcome handler. */
  readonly name: string;

  /** @internal */
  constructor(name: string) {
    if (name.includes("/")) throw new TypeError(`the name of the sequence ${name} has a /`);
    this.name = `~sequence/${name}`;
  }

  /**
   * Emits a call or a message in its turn. A `once` name that the key has emitted fails this run. If the key emits it
   * while the call waits, the call is dropped. A purge erases the effects that earlier runs have queued.
   */
  emit(tx: Transaction, effect: Waiting): void {
    this.#enqueue(tx, stored(tx, effect, this.name));
  }

  #enqueue(tx: Transaction, record: Stored): void {
    const queue = tx.get<Queue>(this.name);
    if (queue === undefined) {
      tx.put(this.name, { next: 0, end: 0 });
      emit(tx, record, this.name);
    } else {
      if (isSpent(tx, record)) throw Refusal.conflict("this key has emitted that once name already");
      tx.put(this.name, { next: queue.next, end: queue.end + 1 });
      tx.put(`${this.name}/${queue.end}`, record);
    }
    tx.afterPurge(() => this.#enqueue(tx, record));
  }

  /** @internal */
  advance(tx: Transaction): void {
    const { next, end } = tx.get<Queue>(this.name) ?? { next: 0, end: 0 };
    for (let number = next; number < end; number++) {
      const first = `${this.name}/${number}`;
      const effect = tx.get<Stored>(first);
      if (effect === undefined) throw new Error(`the record ${first} is missing`);
      tx.delete(first);
      if (!isSpent(tx, effect)) {
        emit(tx, effect, this.name);
        tx.put(this.name, { next: number + 1, end });
        return;
      }
    }
    tx.delete(this.name);
  }
}
