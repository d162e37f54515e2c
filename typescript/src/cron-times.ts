import { type CronExpression, CronExpressionParser } from "cron-parser";
import { messageOf, Refusal } from "./errors.js";

const VALUE = "(\\d{1,2}|[A-Za-z]{3})";
const ITEM = `(${VALUE}|(\\*|${VALUE}-${VALUE})(/\\d{1,2})?)`;
const FIELD = new RegExp(`^${ITEM}(,${ITEM}){0,59}$`);
const DAY = 86_400_000;

/** A format takes long to make. Only valid zones get one. */
const FORMATS = new Map<string, Intl.DateTimeFormat>();

/** @internal The times of a cron expression in a zone, by the rules of Java's `CronTimes`. */
export class CronTimes {
  readonly #wallTimes: CronExpression;
  readonly #format: Intl.DateTimeFormat;
  readonly #isHourly: boolean;

  /** Throws a `Refusal` that says what is wrong. */
  constructor(
    private readonly text: string,
    zone: string,
  ) {
    const fields = text.trim().split(/ +/);
    if (fields.length !== 5) throw this.#invalid("it needs five fields: minute, hour, day, month and weekday");
    for (const field of fields) {
      if (!FIELD.test(field)) throw this.#invalid(`${field} is none of *, 5, MON, 1-5, */15 or a list of such`);
    }
    if (fields[2] !== "*" && fields[4] !== "*") {
      throw this.#invalid("programs differ on a day together with a weekday, so make one of them *");
    }
    // Sunday is both 0 and 7, and libraries differ on which its name means.
    const numbered = fields.join(" ").replace(/-SUN/gi, "-7").replace(/SUN/gi, "0");
    try {
      this.#wallTimes = CronExpressionParser.parse(numbered, { tz: "UTC" });
      if (typeof zone !== "string") throw new TypeError("it needs a time zone");
      this.#format =
        FORMATS.get(zone) ?? new Intl.DateTimeFormat("en-US", { timeZone: zone, timeZoneName: "longOffset" });
    } catch (thrown) {
      throw this.#invalid(messageOf(thrown));
    }
    FORMATS.set(this.#format.resolvedOptions().timeZone, this.#format);
    this.#isHourly = fields[1] === "*";
  }

  /** The first time after this one, in milliseconds. */
  after(time: number): number {
    let best = Number.POSITIVE_INFINITY;
    let wall = time + Math.min(this.#offsetAt(time - DAY), this.#offsetAt(time + DAY));
    for (;;) {
      wall = this.#wallTimeAfter(wall);
      const [early, late] = [this.#offsetAt(wall - DAY), this.#offsetAt(wall + DAY)];
      if (wall - Math.max(early, late) > best) return best;
      // A wall time that is skipped fits neither offset, and one that comes twice fits both.
      const fitting = [early, late].filter((offset) => this.#offsetAt(wall - offset) === offset);
      const first = wall - (fitting[0] ?? early);
      const own = this.#isHourly && first <= time ? wall - (fitting.at(-1) ?? early) : first;
      if (own > time) best = Math.min(best, own);
    }
  }

  #wallTimeAfter(wall: number): number {
    this.#wallTimes.reset(new Date(wall));
    try {
      return this.#wallTimes.next().getTime();
    } catch {
      throw this.#invalid("no date matches it");
    }
  }

  #offsetAt(time: number): number {
    const [, sign, hours = 0, minutes = 0] = /GMT(?:([+-])(\d+):(\d+))?/.exec(this.#format.format(time)) ?? [];
    return (sign === "-" ? -60_000 : 60_000) * (60 * Number(hours) + Number(minutes));
  }

  #invalid(why: string): Refusal {
    return Refusal.invalid(`the schedule '${this.text}' is not valid: ${why}`);
  }
}
