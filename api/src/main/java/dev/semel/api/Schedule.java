package dev.semel.api;

import java.time.Instant;
import java.time.ZoneId;
import java.util.Optional;
import java.util.Set;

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
    // A handler has no time to load the library.
    new CronTimes("0 0 1 * *", ZoneId.of("Europe/London")).after(Instant.EPOCH);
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
    Series old = seriesOf(tx).orElse(null);
    // A time that is due already keeps its turn, though its timer is late.
    CronTimes times = new CronTimes(cron, zone);
    Instant next = old != null && !old.next.isAfter(now) ? old.next : times.after(now);
    if (old != null && missed == Missed.RUN_ALL && !next.isAfter(now)) {
      // The timer counts on from that time, so a change would apply to the past.
      Refusal.conflictIf(
          !(old.cron.equals(cron) && old.zone.equals(zone.getId()) && old.missed == missed)
              && !(times.after(next).isAfter(now) && timesOf(old).after(next).isAfter(now)),
          "this schedule's timer is behind; change it once that has fired");
    }
    set(tx, new Series(cron, zone.getId(), missed, old == null ? now : old.since, next));
    return next;
  }

  /** The handler never runs after this has committed, even for a time that has passed. */
  public void stop(Transaction tx) {
    tx.delete(name);
    tx.unschedule(name);
  }

  /** The key's next time, unless it has no series. */
  public Optional<Instant> next(Records records) {
    return seriesOf(records).map(Series::next);
  }

  private boolean fire(Transaction tx) {
    Series it = seriesOf(tx).orElse(null);
    if (it != null) {
      tx.emit(Effect.send(app, tx.key(), name + "/run", it.next));
      Instant from = it.missed == Missed.RUN_ONCE && tx.now().isAfter(it.next) ? tx.now() : it.next;
      Instant next = timesOf(it).after(from);
      set(tx, new Series(it.cron, it.zone, it.missed, it.since, next));
    }
    return true;
  }

  private static CronTimes timesOf(Series series) {
    return new CronTimes(series.cron, ZoneId.of(series.zone));
  }

  private void set(Transaction tx, Series series) {
    tx.put(name, series);
    tx.schedule(name, series.next, name, true);
  }

  private Optional<Series> seriesOf(Records records) {
    return records.get(name, Series.class);
  }
}
