import { CronTimes } from "./cron-times.js";
import { Refusal } from "./errors.js";
import type { Records, Transaction } from "./transaction.js";

/**
 * What to do about times that have passed, as while the cluster was down: run for the first of them only, as a nightly
 * job would, or for each of them in any order, as a subscription would.
 */
export type Missed = "RUN_ONCE" | "RUN_ALL";

/** The times up to `since` belong to an earlier series, which was stopped. */
interface Series {
  cron: string;
  zone: string;
  missed: Missed;
  since: string;
  next: string;
}

/**
 * Runs a handler on a key at the times of a cron expression. A timer sets the next timer, and runs the handler by a
 * message, so no refusal or bug of the handler ends the series.
 */
export class Schedule {
  /** @internal That of its record, its timer and its timer's command. */
  readonly name: string;

  /** @internal */
  constructor(name: string) {
    this.name = `~schedule/${name}`;
  }

  /** Starts the key's series, or changes its later times, and returns the next one. It refuses a bad expression. */
  start(tx: Transaction, cron: string, zone: string, missed: Missed): Date {
    if (missed !== "RUN_ONCE" && missed !== "RUN_ALL") throw new TypeError("missed must be RUN_ONCE or RUN_ALL");
    const now = tx.now();
    const old = tx.get<Series>(this.name);
    const times = new CronTimes(cron, zone);
    const fresh = new Date(times.after(+now));
    // A time that is due already keeps its turn, though its timer is late.
    const next = old !== undefined && new Date(old.next) <= now ? new Date(old.next) : fresh;
    if (old !== undefined && missed === "RUN_ALL" && next <= now) {
      // The timer counts on from that time, so a change would apply to the past.
      const isSame = old.cron === cron && old.zone === zone && old.missed === missed;
      if (!isSame && Math.min(times.after(+next), new CronTimes(old.cron, old.zone).after(+next)) <= +now) {
        throw Refusal.conflict("this schedule's timer is behind; change it once that has fired");
      }
    }
    this.#set(tx, { cron, zone, missed, since: old?.since ?? now.toISOString(), next: next.toISOString() });
    return next;
  }

  /** The handler never runs after this has committed, even for a time that has passed. */
  stop(tx: Transaction): void {
    tx.delete(this.name);
    tx.unschedule(this.name);
  }

  /** The key's next time, unless it has no series. */
  next(records: Records): Date | undefined {
    const series = records.get<Series>(this.name);
    return series && new Date(series.next);
  }

  /** @internal */
  fire(tx: Transaction): void {
    const series = tx.get<Series>(this.name);
    if (series === undefined) return;
    tx.send({ key: tx.key, command: `${this.name}/run`, input: series.next });
    const from = Math.max(Date.parse(series.next), series.missed === "RUN_ONCE" ? +tx.now() : 0);
    this.#set(tx, { ...series, next: new Date(new CronTimes(series.cron, series.zone).after(from)).toISOString() });
  }

  /** @internal */
  covers(records: Records, due: Date): boolean {
    const series = records.get<Series>(this.name);
    return series !== undefined && due > new Date(series.since);
  }

  #set(tx: Transaction, series: Series): void {
    tx.put(this.name, series);
    tx.schedule(this.name, new Date(series.next), this.name, true);
  }
}
