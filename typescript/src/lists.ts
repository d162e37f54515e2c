import { stamp } from "./history.js";
import type { Transaction } from "./transaction.js";

/** A key's note of its lists, with `STATE/SINCE/` for each. The primary keeps its group's lists equal to these notes. */
const NOTE = "~lists";
const MOST_FLOWS = 16;

/** @internal Keeps a key's note equal to its states, as Java's `StateLists` does. */
export class StateLists {
  readonly #listed = new Map<string, string[]>();

  add(record: string, states: readonly string[]): void {
    for (const state of states) {
      if (!/^[^~/][^/]{0,199}$/.test(state)) {
        throw new TypeError(
          `the state '${state}' cannot be listed: it is empty, has over 200 characters, has a / or starts with ~`,
        );
      }
      if (this.states().includes(state)) throw new TypeError(`the state ${state} is listed twice`);
      this.#listed.set(record, [...(this.#listed.get(record) ?? []), state]);
    }
    if (this.#listed.size > MOST_FLOWS) throw new RangeError(`at most ${MOST_FLOWS} flows can be listed`);
  }

  states(): string[] {
    return [...this.#listed.values()].flat().sort();
  }

  watches(record: string): boolean {
    return this.#listed.has(record);
  }

  /**
   * Says whether the note has changed. An entry never expires, so its state's record is written again, unless this run
   * has `written` it: code that did not list it may have given it a lifetime.
   */
  update(tx: Transaction, written?: string): boolean {
    const before = tx.get<string>(NOTE) ?? "";
    const entries = before.match(/[^/]+\/[^/]+\//g) ?? [];
    let after = "";
    for (const [name, states] of this.#listed) {
      const state = tx.get<string>(name) ?? "";
      if (states.includes(state)) {
        after += entries.find((it) => it.startsWith(`${state}/`)) ?? `${state}/${stamp(+tx.roughNow())}/`;
        if (name !== written) tx.put(name, state);
      }
    }
    if (after === before) return false;
    if (after === "") tx.delete(NOTE);
    else tx.put(NOTE, after);
    return true;
  }
}
