import { Refusal } from "./errors.js";

interface Field {
  name: string;
  least: number;
  most: number;
  names?: string;
}

const MINUTE: Field = { name: "minute", least: 0, most: 59 };
const HOUR: Field = { name: "hour", least: 0, most: 23 };
const DAY: Field = { name: "day", least: 1, most: 31 };
const MONTH: Field = { name: "month", least: 1, most: 12, names: "JAN FEB MAR APR MAY JUN JUL AUG SEP OCT NOV DEC" };
/** Sunday is both 0 and 7. */
const WEEKDAY: Field = { name: "weekday", least: 0, most: 7, names: "SUN MON TUE WED THU FRI SAT" };

const VALUE = "(\\d{1,2}|[A-Z]{3})";
const ITEM = new RegExp(`^(?:${VALUE}|(?:\\*|${VALUE}-${VALUE})(?:/(\\d{1,2}))?)$`);
const MINUTES_A_DAY = 24 * 60;
/** The rarest date, 29 February, can be eight years away. */
const LONGEST_GAP_DAYS = 8 * 366;

/** @internal A cron expression as five sets of numbers, by the rules of Java's `CronExpression`. */
export class CronExpression {
  readonly #minutes: Set<number>;
  readonly #hours: Set<number>;
  readonly #days: Set<number>;
  readonly #months: Set<number>;
  readonly #weekdays: Set<number>;
  readonly isHourly: boolean;
  /** A mistake that an earlier release took. A stored series that has one goes on. */
  #flaw: string | undefined;

  /** Throws a `Refusal` that says what is wrong. */
  constructor(private readonly text: string) {
    const fields = text.trim().split(/ +/);
    if (fields.length !== 5) throw this.invalid("it needs five fields: minute, hour, day, month and weekday");
    const [minutes = "", hours = "", days = "", months = "", weekdays = ""] = fields;
    this.#minutes = this.#parse(minutes, MINUTE);
    this.#hours = this.#parse(hours, HOUR);
    this.#days = this.#parse(days, DAY);
    this.#months = this.#parse(months, MONTH);
    this.#weekdays = this.#parse(weekdays, WEEKDAY);
    if (this.#weekdays.has(7)) this.#weekdays.add(0);
    if (days !== "*" && weekdays !== "*") {
      throw this.invalid("programs differ on a day together with a weekday, so make one of them *");
    }
    this.isHourly = hours === "*";
  }

  /** Refuses what only a stored series may have. */
  checkAsNew(): void {
    if (this.#flaw !== undefined) throw this.invalid(this.#flaw);
  }

  /** The first matching wall time after this one, both in milliseconds as if they were in UTC. */
  after(wall: number): number {
    const from = Math.floor(wall / 60_000) + 1;
    const today = Math.floor(from / MINUTES_A_DAY) * MINUTES_A_DAY;
    for (let ahead = 0; ahead <= LONGEST_GAP_DAYS; ahead++) {
      const date = new Date((today + ahead * MINUTES_A_DAY) * 60_000);
      if (
        this.#months.has(date.getUTCMonth() + 1) &&
        this.#days.has(date.getUTCDate()) &&
        this.#weekdays.has(date.getUTCDay())
      ) {
        for (let at = ahead === 0 ? from - today : 0; at < MINUTES_A_DAY; at++) {
          if (this.#hours.has(Math.floor(at / 60)) && this.#minutes.has(at % 60)) return +date + at * 60_000;
        }
      }
    }
    throw this.invalid("no date matches it");
  }

  invalid(why: string): Refusal {
    return Refusal.invalid(`the schedule '${this.text}' is not valid: ${why}`);
  }

  #parse(list: string, field: Field): Set<number> {
    const set = new Set<number>();
    const items = list.split(",");
    for (const item of items) {
      const parts = items.length > 60 ? null : ITEM.exec(item.toUpperCase());
      if (parts === null) throw this.invalid(`${list} is none of *, 5, MON, 1-5, */15 or a list of such`);
      const [from, to, step] = [parts[1] ?? parts[2], parts[3], Number(parts[4] ?? 1)];
      let first = from === undefined ? field.least : this.#valueOf(from, 0, field);
      let last =
        from === undefined ? field.most : to === undefined || to === from ? first : this.#valueOf(to, 7, field);
      if (field === WEEKDAY && first > last) {
        first %= 7;
        if (last === 0 && first > 0) last = 7;
      }
      if (first > last || step === 0) throw this.invalid(`${item} names no ${field.name}`);
      if (step > field.most - field.least + 1)
        this.#flaw = `the step of ${item} is longer than the range of the ${field.name}`;
      for (let value = first; value <= last; value += step) set.add(value);
    }
    return set;
  }

  #valueOf(word: string, sunday: number, field: Field): number {
    const mistake = `${word} is no ${field.name}`;
    const named = field.names?.split(" ").indexOf(word) ?? -1;
    let value = /^\d/.test(word) ? Number(word) : named < 0 ? -1 : field.least + named;
    if (word === "SUN") {
      value = sunday;
      if (named < 0) this.#flaw = mistake;
    }
    if (value < field.least || value > field.most) throw this.invalid(mistake);
    return value;
  }
}
