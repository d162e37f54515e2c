import type { Transaction } from "./transaction.js";
import { emit, stored, type Waiting } from "./waiting.js";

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

  /** Emits a call or a message in its turn. */
  emit(tx: Transaction, effect: Waiting): void {
    const record = stored(effect);
    const queue = tx.get<Queue>(this.name);
    if (queue === undefined) {
      tx.put(this.name, { next: 0, end: 0 });
      emit(tx, record, this.name);
    } else {
      tx.check({ ...record, handler: this.name });
      tx.put(this.name, { next: queue.next, end: queue.end + 1 });
      tx.put(`${this.name}/${queue.end}`, record);
    }
  }

  /** @internal */
  advance(tx: Transaction): void {
    const { next, end } = tx.get<Queue>(this.name) ?? { next: 0, end: 0 };
    const first = `${this.name}/${next}`;
    const effect = next === end ? undefined : tx.get<Waiting>(first);
    // A record that the primary has not sent yet reads as absent, and the run is then made again.
    if (effect === undefined) {
      tx.delete(this.name);
      return;
    }
    emit(tx, effect, this.name);
    tx.delete(first);
    tx.put(this.name, { next: next + 1, end });
  }
}
