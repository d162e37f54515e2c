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

/** A time, and its zone's offset by the rules under which it was worked out, in milliseconds. */
interface WallTime {
  time: number;
  offset: number;
}

/** It is stored with its zone. The previous release leaves it as it is, so that and the next time must be the series'. */
interface WallTimes {
  last?: WallTime | undefined;
  next: WallTime;
}

const WALL_TIMES = "/~wall";

const wallTime = (times: CronTimes, time: number): WallTime => ({ time, offset: times.offsetAt(time) });

/** Whether a series would run for more passed times than the one that is due. */
const owesMore = (times: CronTimes, missed: Missed, due: number, now: number): boolean =>
  missed === "RUN_ALL" && times.after(due) <= now;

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
    const now = +tx.now();
    const times = new CronTimes(cron, zone);
    const old = tx.get<Series>(this.name);
    if (old?.cron !== cron || old.zone !== zone) times.checkAsNew();
    const walls: WallTimes = { next: wallTime(times, times.after(now)) };
    if (old !== undefined) {
      const oldTimes = new CronTimes(old.cron, old.zone);
      const { last, next } = this.#wallTimesOf(tx, old, oldTimes);
      const inZone = (it: WallTime) => (old.zone === zone ? it : wallTime(times, it.time));
      if (last !== undefined) {
        // Clocks and zones' rules can go back, and the series must not.
        walls.last = inZone(last);
        walls.next = wallTime(times, times.after(Math.max(now, oldTimes.nowAt(last.time, last.offset))));
      }
      if (next.time <= now) {
        // A time that is due keeps its turn. The timer counts on from it, and so from the past.
        walls.next = inZone(next);
        const isSame = old.cron === cron && old.zone === zone && old.missed === missed;
        if (!isSame && (owesMore(oldTimes, old.missed, next.time, now) || owesMore(times, missed, next.time, now))) {
          throw Refusal.conflict("this schedule's timer is behind; change it once that has fired");
        }
      }
    }
    this.#set(tx, { cron, zone, missed, since: old?.since ?? new Date(now).toISOString() }, walls);
    return new Date(walls.next.time);
  }

  /** The handler never runs after this has committed, even for a time that has passed. */
  stop(tx: Transaction): void {
    tx.delete(this.name);
    tx.delete(this.name + WALL_TIMES);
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
    const times = new CronTimes(series.cron, series.zone);
    const { last, next: due } = this.#wallTimesOf(tx, series, times);
    const moved = times.nowAt(due.time, due.offset);
    if (moved > due.time) {
      // The zone's new rules have put this wall time later, so the timer waits for it.
      this.#set(tx, series, { last, next: wallTime(times, moved) });
      return;
    }
    tx.send({ key: tx.key, command: `${this.name}/run`, input: series.next });
    const from = Math.max(due.time, series.missed === "RUN_ONCE" ? +tx.now() : 0);
    this.#set(tx, series, { last: due, next: wallTime(times, times.after(from)) });
  }

  /** @internal */
  covers(records: Records, due: Date): boolean {
    const series = records.get<Series>(this.name);
    return series !== undefined && due > new Date(series.since);
  }

  #wallTimesOf(records: Records, series: Series, times: CronTimes): WallTimes {
    const walls = records.get<WallTimes & { zone: string }>(this.name + WALL_TIMES);
    const next = Date.parse(series.next);
    return walls?.zone === series.zone && walls.next.time === next ? walls : { next: wallTime(times, next) };
  }

  #set(tx: Transaction, series: Omit<Series, "next">, walls: WallTimes): void {
    const next = new Date(walls.next.time);
    tx.put(this.name, { ...series, next: next.toISOString() });
    tx.put(this.name + WALL_TIMES, { ...walls, zone: series.zone });
    tx.schedule(this.name, next, this.name, true);
  }
}
