import type { Outcome, Records, Transaction } from "./transaction.js";

/** An answer that no record can hold as its value. */
type Raw = Pick<Outcome, "base64" | "truncated">;

/** @internal What has ended each state of a key's workflow: its input, a wait's value, or an answer. */
export class StageResults {
  /** The success whose undo is being made, which need not be the one that its stage keeps. */
  #undone: { state: string; success: Outcome } | undefined;

  constructor(private readonly prefix: string) {}

  get(records: Records, state: string): unknown {
    if (this.#undone?.state === state) {
      const { success } = this.#undone;
      return isRaw(success) ? bytesOf(state, success) : valueIn(success);
    }
    const value = records.get(this.prefix + state);
    const raw = value === undefined ? records.get<Raw>(this.#rawName(state)) : undefined;
    return raw === undefined ? value : bytesOf(state, raw);
  }

  has(records: Records, state: string): boolean {
    return records.get(this.prefix + state) !== undefined;
  }

  putValue(tx: Transaction, state: string, value: NonNullable<unknown>): void {
    tx.put(this.prefix + state, value);
  }

  /** Only the first item's is kept, since 32 answers could take 2 MiB. */
  putAnswer(tx: Transaction, state: string, place: number, success: Outcome): void {
    const value = valueIn(success);
    if (place !== 0) return;
    if (isRaw(success))
      tx.put(this.#rawName(state), success.truncated ? { truncated: true } : { base64: success.base64 });
    else if (value !== undefined) this.putValue(tx, state, value);
  }

  /** Makes an undo, which sees this success as its stage's answer. */
  undo<R>(state: string, success: Outcome, make: () => R): R {
    this.#undone = { state, success };
    try {
      return make();
    } finally {
      this.#undone = undefined;
    }
  }

  forget(tx: Transaction, state: string): void {
    tx.delete(this.prefix + state);
    tx.delete(this.#rawName(state));
  }

  #rawName(state: string): string {
    return `${this.prefix}~raw/${state}`;
  }
}

function isRaw({ base64, truncated }: Outcome): boolean {
  return base64 !== undefined || truncated === true;
}

function valueIn({ body, text }: Outcome): NonNullable<unknown> | undefined {
  return body ?? (text || undefined);
}

function bytesOf(state: string, { base64 = "", truncated }: Raw): Buffer {
  if (truncated) throw new Error(`the answer of the stage ${state} was cut short`);
  return Buffer.from(base64, "base64");
}
