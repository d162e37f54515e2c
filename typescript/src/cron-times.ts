import { CronExpression } from "./cron-expression.js";
import { messageOf } from "./errors.js";

/** Node.js takes more names of three letters than the zones' database has, and by BST it means Bangladesh. */
const ABBREVIATION = /^(?!UTC|UCT|GMT|[CEMW]ET|[EMH]ST|PRC|RO[CK])[a-z]{3}$/i;
const DAY = 86_400_000;

/** A format takes long to make. Only valid zones get one. */
const FORMATS = new Map<string, Intl.DateTimeFormat>();

/** @internal The times of a cron expression in a zone, by the rules of Java's `CronTimes`. */
export class CronTimes {
  readonly #wallTimes: CronExpression;
  readonly #format: Intl.DateTimeFormat;

  /** Throws a `Refusal` that says what is wrong. */
  constructor(
    text: string,
    private readonly zone: string,
  ) {
    this.#wallTimes = new CronExpression(text);
    try {
      if (typeof zone !== "string") throw new TypeError("it needs a time zone");
      this.#format =
        FORMATS.get(zone) ?? new Intl.DateTimeFormat("en-US", { timeZone: zone, timeZoneName: "longOffset" });
    } catch (thrown) {
      throw this.#wallTimes.invalid(messageOf(thrown));
    }
    FORMATS.set(this.#format.resolvedOptions().timeZone, this.#format);
  }

  /** Refuses what only a stored series may have. */
  checkAsNew(): void {
    this.#wallTimes.checkAsNew();
    if (ABBREVIATION.test(this.zone)) {
      throw this.#wallTimes.invalid(`${this.zone} can mean several zones; name one such as Europe/London`);
    }
  }

  /**
   * Where the present rules put a time whose wall time was worked out with this offset, unless that is earlier. A
   * schedule for every hour keeps its pace instead, as it does in daylight time.
   */
  nowAt(time: number, offset: number): number {
    return this.#wallTimes.isHourly ? time : Math.max(time, this.#timesOf(time + offset)[0]);
  }

  /** The first time after this one, in milliseconds. */
  after(time: number): number {
    let best = Number.POSITIVE_INFINITY;
    let wall = time + Math.min(this.offsetAt(time - DAY), this.offsetAt(time + DAY));
    for (;;) {
      wall = this.#wallTimes.after(wall);
      if (wall - Math.max(this.offsetAt(wall - DAY), this.offsetAt(wall + DAY)) > best) return best;
      const [first, last] = this.#timesOf(wall);
      const own = this.#wallTimes.isHourly && first <= time ? last : first;
      if (own > time) best = Math.min(best, own);
    }
  }

  /** The first and the last time with this wall time. A skipped one fits neither offset, and a repeated one both. */
  #timesOf(wall: number): [number, number] {
    const [early, late] = [this.offsetAt(wall - DAY), this.offsetAt(wall + DAY)];
    const fitting = [early, late].filter((offset) => this.offsetAt(wall - offset) === offset);
    return [wall - (fitting[0] ?? early), wall - (fitting.at(-1) ?? early)];
  }

  offsetAt(time: number): number {
    const [, sign, hours = 0, minutes = 0] = /GMT(?:([+-])(\d+):(\d+))?/.exec(this.#format.format(time)) ?? [];
    return (sign === "-" ? -60_000 : 60_000) * (60 * Number(hours) + Number(minutes));
  }
}
