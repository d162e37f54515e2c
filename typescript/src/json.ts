import { randomUUID } from "node:crypto";

const NUMBER = /^-?(0|[1-9]\d*)(\.\d+)?([eE][+-]?\d+)?$/;
const STRING_OR_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;

/** A double holds every number of up to 15 digits with no exponent. */
const MAY_ROUND = /\d[\d.]{15}|\d[eE][+-]?\d+\s*([,}\]]|$)/;

/** From here up a `number` is written with an exponent, so its text claims no digit that it lacks. */
const LEAST_WITH_EXPONENT = 1e21;

/** Carries a number's digits through the built-in parser and writer, as a string that no data can hold. */
const MARK = randomUUID();
const MARKED = new RegExp(`"${MARK}([^"]*)"`, "g");

/** A fraction that a `number` would round. It is written back with the same digits. */
export class ExactNumber {
  constructor(readonly digits: string) {
    if (!NUMBER.test(digits)) throw new SyntaxError(`${digits} is not a number of JSON`);
  }

  toString(): string {
    return this.digits;
  }

  /** `+` gives no hint of whether it adds or joins, and would join the digits to a number's. */
  [Symbol.toPrimitive](hint: string): string | number {
    if (hint === "default") {
      throw new TypeError(`${this.digits} is an ExactNumber; pass it through Number() or String()`);
    }
    return hint === "number" ? Number(this.digits) : this.digits;
  }
}

/** As `JSON.parse`, but an integer beyond 2^53 is a `bigint`, and another number that would round an `ExactNumber`. */
export function parseJson(text: string): unknown {
  const parsed: unknown = JSON.parse(text);
  if (!MAY_ROUND.test(text)) return parsed;
  const marked = text.replace(STRING_OR_NUMBER, (token) =>
    token.startsWith('"') || fitsNumber(token) ? token : `"${MARK}${token}"`,
  );
  if (marked.length === text.length) return parsed;
  return JSON.parse(marked, (_, value: unknown) => {
    if (typeof value !== "string" || !value.startsWith(MARK)) return value;
    const digits = value.slice(MARK.length);
    return isInteger(digits) ? BigInt(digits) : new ExactNumber(digits);
  });
}

/** As `JSON.stringify`, but it writes a `bigint`, and throws at what JSON would lose, such as a `Map` or `NaN`. */
export function writeJson(value: unknown): string {
  return write(value, true);
}

/** @internal As `writeJson`, but for a value that must read back as it is, which a `Date` would not. */
export function writeRecord(value: unknown): string {
  return write(value, false);
}

function write(root: unknown, mayConvert: boolean): string {
  let hasMarks = false;
  const text = JSON.stringify(root ?? null, function (this: Record<string, unknown>, field, converted: unknown) {
    const value = this[field];
    if (typeof value === "bigint" || value instanceof ExactNumber) {
      hasMarks = true;
      return MARK + value.toString();
    }
    // A `Buffer` converts itself to an object that no service takes for its bytes.
    const written = mayConvert && !ArrayBuffer.isView(value) ? (converted ?? value) : value;
    const loss = lossOf(written, Array.isArray(this), mayConvert);
    if (loss !== undefined) throw new TypeError(`${field === "" ? "the value" : `the field ${field}`} ${loss}`);
    return converted;
  });
  return hasMarks ? text.replace(MARKED, "$1") : text;
}

function lossOf(value: unknown, inArray: boolean, mayConvert: boolean): string | undefined {
  switch (typeof value) {
    case "number":
      if (!Number.isFinite(value)) return `is ${value}, which JSON cannot hold`;
      return Math.abs(value) > Number.MAX_SAFE_INTEGER && !(mayConvert && Math.abs(value) >= LEAST_WITH_EXPONENT)
        ? "is beyond 2^53, and may have been rounded; use a bigint"
        : undefined;
    case "object": {
      const prototype: unknown = value === null || Array.isArray(value) ? null : Object.getPrototypeOf(value);
      return prototype === null || Object.getPrototypeOf(prototype) === null
        ? undefined
        : `is a ${value?.constructor.name}, which JSON cannot hold; use a plain object, an array or a string`;
    }
    case "undefined":
      return inArray ? "is undefined, which JSON cannot hold; use null" : undefined;
    case "function":
    case "symbol":
      return `is a ${typeof value}, which JSON cannot hold`;
    default:
      return undefined;
  }
}

function isInteger(token: string): boolean {
  return /^-?\d+$/.test(token);
}

function fitsNumber(token: string): boolean {
  const value = Number(token);
  if (Math.abs(value) > Number.MAX_SAFE_INTEGER) return false;
  return significantDigits(String(value)) === significantDigits(token);
}

function significantDigits(token: string): string {
  return token.replace(/[eE].*|\D/g, "").match(/[1-9](\d*[1-9])?/)?.[0] ?? "";
}
