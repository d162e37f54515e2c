import { createHash } from "node:crypto";
import { isDeepStrictEqual } from "node:util";
import { immediate } from "./immediate.js";
import { parseJson, writeJson, writeRecord } from "./json.js";

/** What one stage's items may take, of the 1 MiB that a run may decide. */
const BYTES_OF_ITEMS = 64 << 10;

/**
 * @internal An item as it was when its stage began. Other code may list the items in another order or leave some out, so
 * a later run finds one by its value. One that is long, or that no record can hold, needs code that still lists it.
 */
export type StoredItem = { value: unknown } | { digest: string };

/** @internal How a workflow's stage gets its items from the input, and finds one of them again. */
export class StageItems<I, T> {
  constructor(
    readonly stage: string,
    private readonly listing: (input: I) => readonly T[],
    /** Whether the input is its one item, so that none is stored. */
    private readonly isStep: boolean,
  ) {}

  of(input: I): readonly T[] {
    return immediate(this.listing(input));
  }

  store(items: readonly T[]): StoredItem[] {
    if (this.isStep) return [];
    const byDigest = new Map<string, T>();
    return items.map((value) => {
      const copy = copyOf(value, BYTES_OF_ITEMS / items.length);
      if (copy !== undefined) return copy;
      const digest = digestOf(value);
      if (byDigest.has(digest) && !isDeepStrictEqual(byDigest.get(digest), value)) {
        throw new TypeError(`two items of the stage ${this.stage} look alike and are not equal; use plain data`);
      }
      byDigest.set(digest, value);
      return { digest };
    });
  }

  /** The item that had this place when the stage began. The package of feature level 12 stored no items. */
  at(input: I, stored: readonly StoredItem[] | undefined, place: number): T {
    if (stored !== undefined && (stored.length === 0) !== this.isStep) {
      const kind = this.isStep ? "an each" : "a step";
      throw new Error(`this key began the stage ${this.stage} as ${kind}; deploy code that declares it so`);
    }
    const present = this.of(input);
    const item = stored?.[place];
    if (item === undefined && place < present.length) return present[place] as T;
    // One run may look for all items, so the search begins where this one was.
    const inTurn = [...present.slice(place), ...present.slice(0, place)];
    const index = inTurn.findIndex((it) => item !== undefined && isStoredAs(it, item));
    if (index >= 0) return inTurn[index] as T;
    if (stored !== undefined && item !== undefined && "value" in item) {
      // Code that has only left items out takes those that it took before.
      const fits =
        present.some((it) => hasShapeOf(item.value, it)) ||
        present.every((it) => stored.some((other) => isStoredAs(it, other)));
      if (fits) return item.value as T;
    }
    throw new Error(`the stage ${this.stage} no longer gives an item with which it began; deploy code that does`);
  }

  /** Whether the stored input fixes the items' places, since they are one of its own arrays. */
  areInStoredOrder(input: I): boolean {
    const stored = writeJson(input);
    const items = this.of(input);
    const holds = (value: unknown): boolean => value === items || (isObject(value) && Object.values(value).some(holds));
    return this.isStep || (holds(input) && writeJson(input) === stored);
  }
}

function isStoredAs(value: unknown, item: StoredItem): boolean {
  return "value" in item ? isDeepStrictEqual(copyOf(value, BYTES_OF_ITEMS), item) : digestOf(value) === item.digest;
}

/** @internal */
export function digestOfText(text: string): string {
  return createHash("sha256").update(text).digest("base64url").slice(0, 16);
}

/** It ignores the order of fields, sets and maps. Digests are stored, so a value's must never change. */
function digestOf(value: unknown): string {
  return digestOfText(describe(value));
}

function describe(value: unknown): string {
  if (!isObject(value)) return JSON.stringify([typeof value, String(value)]);
  if (Array.isArray(value)) return `[${value.map(describe).join()}]`;
  if ("toJSON" in value && typeof value.toJSON === "function") return describe(value.toJSON());
  const parts: unknown[] = value instanceof Map || value instanceof Set ? [...value] : Object.entries(value);
  if (parts.length === 0 && !(value instanceof Map || value instanceof Set || copyOf(value, BYTES_OF_ITEMS))) {
    throw new TypeError(`a ${value.constructor.name} shows no fields, so it cannot be in a stage's item`);
  }
  return `{${parts.map(describe).sort().join()}}`;
}

/** The value as a record gives it back, unless it is long or would change, as a small `bigint` does. */
function copyOf(value: unknown, mostBytes: number): { value: unknown } | undefined {
  const withTypes = (it: unknown) => JSON.stringify(it, (_, part) => (typeof part === "bigint" ? "bigint" : part));
  try {
    const text = writeRecord(value);
    if (Buffer.byteLength(text) > mostBytes) return undefined;
    const copy = parseJson(text);
    return withTypes(copy) === withTypes(value) ? { value: copy } : undefined;
  } catch {
    return undefined;
  }
}

/** Whether code that takes the sample would find each field that it expects. */
function hasShapeOf(value: unknown, sample: unknown): boolean {
  if (value === null || sample === null || sample === undefined) return true;
  if (!isObject(value) || !isObject(sample)) return kindOf(value) === kindOf(sample);
  if (Array.isArray(value) || Array.isArray(sample)) return Array.isArray(value) && Array.isArray(sample);
  return Object.entries(sample).every(([name, field]) => hasShapeOf(Reflect.get(value, name), field));
}

function kindOf(value: unknown): string {
  return typeof value === "bigint" ? "number" : typeof value;
}

function isObject(value: unknown): value is object {
  return typeof value === "object" && value !== null;
}
