package dev.semel.cli.testing;

import dev.semel.api.Application;
import dev.semel.api.Effect;
import dev.semel.api.Records;
import dev.semel.api.Registry;
import dev.semel.api.Schedule;
import dev.semel.api.Schedule.Missed;
import dev.semel.api.Sequence;
import dev.semel.api.Settings;
import dev.semel.api.Signal;
import dev.semel.api.State;
import dev.semel.api.Tracking;
import dev.semel.api.Transaction;
import dev.semel.api.Workflow;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.Set;

/**
 * Stores what the libraries for flows store, as {@code tours.mjs} does in a worker. Released
 * specimens hold its records, so its names must not change, and nothing of it may expire.
 */
public final class Trips implements Application {
  private static final State TRIP = new State("trip", "new");
  private static final Duration CENTURY = Duration.ofDays(36_500);

  /** Each leg, and the fare, is a call's path. */
  record Trip(List<String> legs, String fare) {}

  @Override
  public String name() {
    return "trips";
  }

  @Override
  public void register(Registry plain, Settings settings) {
    Registry app = new Tracking().history(CENTURY).list(TRIP, "booking", "away").on(plain);
    Set<String> calls = app.destinations();

    Workflow<Trip> trip = Workflow.declare(app, TRIP, Trip.class, calls, "home", "stuck");
    trip.each(
        "booking", Trip::legs, (tx, leg) -> call(tx, leg), (tx, leg) -> call(tx, leg + "/undo"));
    Signal<String> back = trip.await("away", String.class, CENTURY);
    trip.step("paying", (tx, booked) -> call(tx, booked.fare()), "unpaid");
    Schedule renewal = Schedule.declare(this, app, "renewal", calls, Trips::renew);
    Sequence news = Sequence.declare(app, "news", (_, _) -> {});

    app.command("book", Trip.class, calls, trip::start);
    app.command("return", String.class, calls, back::give);
    app.command("cancel", byte[].class, calls, (tx, _) -> trip.cancel(tx));
    app.command("retry", byte[].class, calls, (tx, _) -> trip.retry(tx));
    app.command(
        "subscribe",
        String.class,
        (tx, cron) -> renewal.start(tx, cron, ZoneId.of("Europe/London"), Missed.RUN_ONCE));
    app.command(
        "forward",
        String.class,
        calls,
        (tx, path) -> {
          news.emit(tx, Effect.send(name(), "friend of " + tx.key(), "tell", path));
          return "forwarded";
        });
    app.command(
        "tip",
        String.class,
        calls,
        (tx, path) -> {
          tx.emit(call(tx, path).once("tip"));
          return "tipped";
        });
    app.command(
        "tell",
        String.class,
        calls,
        (tx, path) -> {
          news.emit(tx, call(tx, path));
          return "told";
        });
    app.query("state", (records, _) -> TRIP.of(records));
    app.query("renewed", (records, _) -> records.get("renewed", Instant.class).isPresent());
    app.query("next", (records, _) -> renewal.next(records).orElseThrow());
  }

  private static Instant renew(Transaction tx, Instant due) {
    tx.put("renewed", due);
    return due;
  }

  private static Effect call(Records trip, String path) {
    return Effect.call("shop", "/trips/" + path, trip.key());
  }
}
