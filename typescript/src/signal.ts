import { immediate } from "./immediate.js";
import type { Duration, Transaction } from "./transaction.js";

export interface SignalHandlers<T> {
  /** Runs within `await` or `give`, whichever comes second. */
  onValue: (tx: Transaction, value: T) => unknown;
  /** Runs as a timer's command. If it throws, even a refusal, the timer is stuck. */
  onTimeout: (tx: Transaction) => unknown;
  /** Those that the outcome handlers of `onTimeout` may go on to call. */
  destinations?: readonly string[];
}

/**
 * Something that a flow awaits, such as a webhook that may overtake the answer which leads to the wait. Exactly one of
 * its two handlers ends each wait, unless that is cancelled.
 */
export class Signal<T extends NonNullable<unknown>> {
  /** @internal That of the record which marks a wait, and of the wait's timer and its command. */
  readonly name: string;
  /** That of the record which keeps a value that nobody has awaited. */
  readonly #kept: string;

  /** @internal */
  constructor(
    label: string,
    private readonly handlers: SignalHandlers<T>,
  ) {
    this.name = `~await/${label}`;
    this.#kept = `~signal/${label}`;
  }

  /** Waits for a value, or takes the one that has come already. It replaces an open wait. */
  await(tx: Transaction, timeout: Duration): void {
    const early = tx.get<T>(this.#kept);
    if (early === undefined) {
      tx.put(this.name, true);
      tx.schedule(this.name, timeout, this.name, true);
    } else {
      tx.delete(this.#kept);
      immediate(this.handlers.onValue(tx, early));
    }
  }

  /** Ends the open wait with this value, and says whether there was one. If not, the first such value is kept. */
  give(tx: Transaction, value: T): boolean {
    if (tx.get(this.name) !== undefined) {
      this.cancel(tx);
      immediate(this.handlers.onValue(tx, value));
      return true;
    }
    if (tx.get(this.#kept) === undefined) tx.put(this.#kept, value);
    return false;
  }

  /** Ends the open wait with neither handler, and forgets a kept value. */
  cancel(tx: Transaction): void {
    tx.delete(this.name);
    tx.delete(this.#kept);
    tx.unschedule(this.name);
  }

  /** @internal */
  timeOut(tx: Transaction): void {
    tx.delete(this.name);
    immediate(this.handlers.onTimeout(tx));
  }
}
