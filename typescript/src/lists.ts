import { stamp } from "./history.js";
import type { Records, Transaction } from "./transaction.js";

/** @internal What the keys that hold an application's lists start with. */
export const LIST_KEY = "~list/";
const LIST_KEYS = 64;
const OWN = "~lists";
const DEBT = "~/";

/** @internal A key's entries, as `STATE/SINCE` by the name of each state's record. */
export type Entries = ReadonlyMap<string, string>;

/** @internal The input of the command `~list`. */
export interface Change {
  key: string;
  enters: string[];
  leaves: string[];
}

/** @internal Lists keys by state, with the records and the rules of Java's `StateLists`. */
export class StateLists {
  readonly #listed = new Map<string, string[]>();

  add(record: string, states: readonly string[]): void {
    for (const state of states) {
      if (!/^[^~/][^/]*$/.test(state)) {
        throw new TypeError(`the state '${state}' cannot be listed: it is empty, has a / or starts with ~`);
      }
      if ([...this.#listed.values()].flat().includes(state)) throw new TypeError(`the state ${state} is listed twice`);
      this.#listed.set(record, [...(this.#listed.get(record) ?? []), state]);
    }
  }

  watches(record: string): boolean {
    return this.#listed.has(record);
  }

  /** Brings the lists up to date with a key's states, and says whether that took a change. */
  update(tx: Transaction, before: Entries, isPurged: boolean): boolean {
    const noted: Entries = isPurged ? new Map() : before;
    const after = new Map<string, string>();
    for (const [name, states] of this.#listed) {
      const state = tx.get<string>(name) ?? "";
      const entry = noted.get(name) ?? "";
      if (states.includes(state)) {
        after.set(name, entry.startsWith(`${state}/`) ? entry : `${state}/${stamp(+tx.roughNow())}`);
      }
    }
    if (after.size === 0 && noted.size > 0) tx.delete(OWN);
    else if (!areSame(after, noted)) tx.put(OWN, { entries: Object.fromEntries(after) });
    if (areSame(after, before)) return false;
    const input: Change = { key: tx.key, enters: onlyIn(after, before), leaves: onlyIn(before, after) };
    tx.send({ key: LIST_KEY + partOf(tx.key), command: "~list", input });
    return true;
  }
}

/** @internal */
export function entriesOf(key: Records): Entries {
  return new Map(Object.entries(key.get<{ entries: Record<string, string> }>(OWN)?.entries ?? {}));
}

/** @internal The handler of `~list`. A leaving that overtakes its entering waits as a debt. */
export function applyChange(tx: Transaction, { key, enters, leaves }: Change): boolean {
  for (const entry of enters) count(tx, `${entry}/${key}`, `${DEBT}${entry}/${key}`);
  for (const entry of leaves) count(tx, `${DEBT}${entry}/${key}`, `${entry}/${key}`);
  return true;
}

function count(tx: Transaction, own: string, opposite: string): void {
  const owed = tx.get<number>(opposite) ?? 0;
  if (owed > 1) tx.put(opposite, owed - 1);
  else if (owed === 1) tx.delete(opposite);
  else tx.put(own, (tx.get<number>(own) ?? 0) + 1);
}

/** By Java's `String.hashCode`, so that a jar can take a worker's keys over. */
function partOf(key: string): number {
  let hash = 0;
  for (let i = 0; i < key.length; i++) hash = (31 * hash + key.charCodeAt(i)) % LIST_KEYS;
  return hash;
}

function areSame(some: Entries, others: Entries): boolean {
  return some.size === others.size && [...some].every(([name, entry]) => others.get(name) === entry);
}

function onlyIn(some: Entries, others: Entries): string[] {
  return [...some.values()].filter((entry) => ![...others.values()].includes(entry));
}
