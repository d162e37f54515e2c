import { joinedIn } from "./join.js";
import { writeJson } from "./json.js";
import type { Duration, Outcome, Transaction } from "./transaction.js";

export interface HistoryOptions {
  /** Which keys have one, so that a busy key such as an item's stock can be left out. By default all do. */
  keys?: (key: string) => boolean;
  /** How much of each answer is kept, from 0 to 4096. By default 200. */
  answerBytes?: number;
}

/** @internal */
export interface Heard {
  cause: string;
  context: string;
  status: number;
  answer: string;
}

/** @internal What a run writes under this name becomes its key's next line. */
export const NEW_LINE = "~h/+";
const LONGEST_TEXT = 200;

/** @internal Milliseconds since 1970, as short text that sorts as they do. */
export function stamp(millis: number): string {
  return Math.max(0, millis).toString(36).padStart(9, "0");
}

/** @internal */
export function cut(text: string): string {
  return text.length <= LONGEST_TEXT ? text : `${text.slice(0, LONGEST_TEXT).replace(/[\ud800-\udbff]$/, "")}…`;
}

/** @internal Writes a key's history, as one record for each run. The records are those of Java's `KeyHistory`. */
export class History {
  readonly keys: (key: string) => boolean;
  readonly #answerBytes: number;

  constructor(
    private readonly lifetime: Duration,
    { keys = () => true, answerBytes = 200 }: HistoryOptions,
  ) {
    if (!/^0*[1-9]\d*(ms|s|m|h|d)$/.test(lifetime)) {
      throw new TypeError(`a history's lifetime must be a duration above zero, such as "90d", not ${lifetime}`);
    }
    if (!(Number.isInteger(answerBytes) && answerBytes >= 0 && answerBytes <= 4096)) {
      throw new RangeError("answerBytes must be from 0 to 4096");
    }
    this.keys = keys;
    this.#answerBytes = answerBytes;
  }

  /** What the lines will say of a run's outcomes. Take it before the handler, which may change their bodies. */
  hear(outcome: Outcome): Heard[] {
    return joinedIn(outcome).outcomes.map((each) => ({
      cause: each.state,
      context: each.context,
      status: each.status ?? 0,
      answer: this.#answerOf(each),
    }));
  }

  add(tx: Transaction, ran: string, heard: Heard[] | undefined, did: string[][]): void {
    const at = +tx.roughNow();
    const lines =
      heard === undefined
        ? [{ at, cause: tx.cause, ran, event: tx.eventId ?? "", did }]
        : heard.map((each, index, all) => ({
            at,
            cause: each.cause,
            ran,
            context: cut(ran.startsWith("~saga-join/") ? JSON.parse(each.context)[2] : each.context),
            status: each.status,
            answer: each.answer,
            did: index + 1 < all.length ? [] : did,
          }));
    tx.put(NEW_LINE, (lines.length === 1 && lines[0]) || { lines }, this.lifetime);
  }

  #answerOf({ body, text, base64 }: Outcome): string {
    if (this.#answerBytes === 0) return "";
    const bytes =
      base64 === undefined
        ? Buffer.from(text ?? (body === undefined ? "" : writeJson(body)))
        : Buffer.from(base64, "base64");
    return bytes.toString("utf8", 0, this.#answerBytes) + (bytes.length > this.#answerBytes ? "…" : "");
  }
}
