package dev.semel.api;

import java.time.Instant;
import java.time.ZoneId;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Runs a handler on a key at the times of a cron expression. A timer sets the next timer, and runs
 * the handler by a message, so no refusal or bug of the handler ends the series.
 */
public final class Schedule {
  /** What to do about times that have passed, as while the cluster was down. */
  public enum Missed {
    /** Run for the first of them only, as a nightly job would. */
    RUN_ONCE,
    /** Run for each of them, in any order, as a subscription would. */
    RUN_ALL
  }

  /** The times up to {@code since} belong to an earlier series, which was stopped. */
  record Series(String cron, String zone, Missed missed, Instant since, Instant next) {}

  /** A time, and its zone's offset by the rules under which it was worked out. */
  record WallTime(Instant time, int offsetSeconds) {}

  /**
   * A record of its own, since the previous release could not replace a series with more fields.
   * That release leaves it as it is, so it counts only if the series has the same zone and next
   * time.
   */
  record WallTimes(String zone, @Nullable WallTime last, WallTime next) {}

  private static final String WALL_TIMES = "/~wall";

  private final String app;

  /** That of its record, its timer and its timer's command. */
  private final String name;

  private Schedule(String app, String name) {
    this.app = app;
    this.name = "~schedule/" + name;
  }

  /**
   * Declares a schedule, which must stay declared while any key has it.
   *
   * @param destinations as those of a command
   * @param handler gets the time for which it runs. Its refusal is kept for an operator.
   */
  public static Schedule declare(
      Application application,
      Registry registry,
      String name,
      Set<String> destinations,
      CommandHandler<Instant> handler) {
    // A handler has no time to load the zones' rules.
    new CronTimes(new CronExpression("0 0 1 * *"), ZoneId.of("Europe/London")).after(Instant.EPOCH);
    Schedule schedule = new Schedule(application.name(), name);
    registry.internal(schedule.name, Boolean.class, (tx, ignored) -> schedule.fire(tx));
    registry.internal(
        schedule.name + "/run",
        Instant.class,
        destinations,
        (tx, due) ->
            schedule.seriesOf(tx).filter(it -> due.isAfter(it.since)).isPresent()
                ? handler.handle(tx, due)
                : "stopped");
    return schedule;
  }

  /**
   * Starts the key's series, or changes its later times, and returns the next one.
   *
   * @param cron such as {@code "0 6 * * MON"}: the minute, hour, day, month and weekday. Each is
   *     {@code *}, a number, a name, a range, a step or a list of those. The day or the weekday
   *     must be {@code *}.
   * @throws Refusal if the expression is not valid, with the cause; or a conflict, if the change
   *     would add or drop times that have passed
   */
  public Instant start(Transaction tx, String cron, ZoneId zone, Missed missed) {
    Instant now = tx.now();
    CronTimes times = new CronTimes(new CronExpression(cron), zone);
    Series old = seriesOf(tx).orElse(null);
    if (old == null || !old.cron.equals(cron)) {
      times.wallTimes().checkAsNew();
    }
    WallTimes walls = old == null ? null : wallTimesOf(tx, old);
    WallTime last = walls == null ? null : walls.last;
    // Clocks and zones' rules can go back, and the series must not.
    Instant from =
        old == null || last == null
            ? now
            : later(now, timesOf(old).nowAt(last.time, last.offsetSeconds));
    WallTime next = wallTime(times, times.after(from));
    if (old != null && walls != null && !old.next.isAfter(now)) {
      // A time that is due keeps its turn. The timer counts on from it, and so from the past.
      boolean isSameZone = old.zone.equals(zone.getId());
      next = isSameZone ? walls.next : wallTime(times, old.next);
      Refusal.conflictIf(
          !(old.cron.equals(cron) && isSameZone && old.missed == missed)
              && (owesMore(timesOf(old), old.missed, old.next, now)
                  || owesMore(times, missed, old.next, now)),
          "this schedule's timer is behind; change it once that has fired");
    }
    if (last != null && old != null && !old.zone.equals(zone.getId())) {
      last = wallTime(times, last.time);
    }
    set(
        tx,
        new Series(cron, zone.getId(), missed, old == null ? now : old.since, next.time),
        new WallTimes(zone.getId(), last, next));
    return next.time;
  }

  /** The handler never runs after this has committed, even for a time that has passed. */
  public void stop(Transaction tx) {
    tx.delete(name);
    tx.delete(name + WALL_TIMES);
    tx.unschedule(name);
  }

  /** The key's next time, unless it has no series. */
  public Optional<Instant> next(Records records) {
    return seriesOf(records).map(Series::next);
  }

  private boolean fire(Transaction tx) {
    Series it = seriesOf(tx).orElse(null);
    if (it == null) {
      return true;
    }
    CronTimes times = timesOf(it);
    WallTimes walls = wallTimesOf(tx, it);
    WallTime last = walls.last;
    // If the zone's new rules have put this wall time later, the timer waits for it.
    Instant next = times.nowAt(it.next, walls.next.offsetSeconds);
    if (next.equals(it.next)) {
      tx.emit(Effect.send(app, tx.key(), name + "/run", it.next));
      last = walls.next;
      next = times.after(it.missed == Missed.RUN_ONCE ? later(tx.now(), it.next) : it.next);
    }
    set(
        tx,
        new Series(it.cron, it.zone, it.missed, it.since, next),
        new WallTimes(it.zone, last, wallTime(times, next)));
    return true;
  }

  /** Whether a series would run for more passed times than the one that is due. */
  private static boolean owesMore(CronTimes times, Missed missed, Instant due, Instant now) {
    return missed == Missed.RUN_ALL && !times.after(due).isAfter(now);
  }

  private static Instant later(Instant one, Instant other) {
    return one.isAfter(other) ? one : other;
  }

  private static WallTime wallTime(CronTimes times, Instant time) {
    return new WallTime(time, times.offsetAt(time));
  }

  private static CronTimes timesOf(Series series) {
    return new CronTimes(new CronExpression(series.cron), ZoneId.of(series.zone));
  }

  private WallTimes wallTimesOf(Records records, Series series) {
    return records
        .get(name + WALL_TIMES, WallTimes.class)
        .filter(it -> series.zone.equals(it.zone) && it.next.time.equals(series.next))
        .orElseGet(() -> new WallTimes(series.zone, null, wallTime(timesOf(series), series.next)));
  }

  private void set(Transaction tx, Series series, WallTimes walls) {
    tx.put(name, series);
    tx.put(name + WALL_TIMES, walls);
    tx.schedule(name, series.next, name, true);
  }

  private Optional<Series> seriesOf(Records records) {
    return records.get(name, Series.class);
  }
}
