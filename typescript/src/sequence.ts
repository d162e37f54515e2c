import { Refusal } from "./errors.js";
import { dequeue, queue as markQueued } from "./once-marks.js";
import type { Transaction } from "./transaction.js";
import { emit, isSpent, onceOf, type Stored, stored, type Waiting } from "./waiting.js";

/** How many spent calls one run drops, so that it stays within every limit. */
const MOST_DROPPED = 8;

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
   * Emits a call or a message in its turn. A `once` name counts as emitted from now on, and one that is taken is
   * refused with a conflict. A purge erases the effects that earlier runs have queued.
   */
  emit(tx: Transaction, effect: Waiting): void {
    this.#enqueue(tx, stored(tx, effect, this.name));
  }

  #enqueue(tx: Transaction, record: Stored): void {
    const once = onceOf(record);
    if (isSpent(tx, record)) throw Refusal.conflict(`this key has already emitted the action ${once}`);
    const queue = tx.get<Queue>(this.name);
    if (queue === undefined) {
      tx.put(this.name, { next: 0, end: 0 });
      emit(tx, record, this.name);
    } else {
      if (once !== undefined) markQueued(tx, once);
      tx.put(this.name, { next: queue.next, end: queue.end + 1 });
      tx.put(`${this.name}/${queue.end}`, record);
    }
    tx.afterPurge(() => this.#enqueue(tx, record));
  }

  /** @internal Only a call that was queued with no mark, by an earlier release, can be spent by its turn. */
  advance(tx: Transaction): void {
    const { next, end } = tx.get<Queue>(this.name) ?? { next: 0, end: 0 };
    for (let number = next; number < end; number++) {
      if (number === next + MOST_DROPPED) {
        // A message that does nothing takes this turn, so that an effect is open as ever.
        tx.actFor(tx.newOrigin());
        tx.send({ key: tx.key, command: `${this.name}/pass`, handler: `${this.name}/passed` });
        tx.put(this.name, { next: number, end });
        return;
      }
      const first = `${this.name}/${number}`;
      const effect = tx.get<Stored>(first);
      if (effect === undefined) throw new Error(`the record ${first} is missing`);
      tx.delete(first);
      const once = onceOf(effect);
      if (once !== undefined) dequeue(tx, once);
      if (!isSpent(tx, effect)) {
        emit(tx, effect, this.name);
        tx.put(this.name, { next: number + 1, end });
        return;
      }
    }
    tx.delete(this.name);
  }
}
