import { immediate } from "./immediate.js";
import type { Duration, Records, Transaction } from "./transaction.js";

export interface SignalHandlers<T> {
  /** Runs within `await` or `give`, whichever comes second. */
  onValue: (tx: Transaction, value: T) => unknown;
  /** Runs as a timer's command. If it throws, even a refusal, the timer is stuck. */
  onTimeout: (tx: Transaction) => unknown;
  /** Those that the outcome handlers of `onTimeout` may go on to call. */
  destinations?: readonly string[];
}

const AWAITED = "~await/";
const KEPT = "~signal/";

/** @internal Whether the key awaits a signal, which need not be declared. */
export function isAwaited(records: Records, label: string): boolean {
  return records.get(AWAITED + label) !== undefined;
}

/** @internal The value that a signal has kept for its next wait. */
export function earlyValue(records: Records, label: string): NonNullable<unknown> | undefined {
  return records.get<NonNullable<unknown>>(KEPT + label);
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
  /** @internal It may fail a run that gives a value while no wait is open. */
  checkEarly: (tx: Transaction) => void = () => {};

  /** @internal */
  constructor(
    label: string,
    private readonly handlers: SignalHandlers<T>,
  ) {
    this.name = AWAITED + label;
    this.#kept = KEPT + label;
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
    this.checkEarly(tx);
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
