package dev.semel.cli.testing;

import dev.semel.api.Application;
import dev.semel.api.Effect;
import dev.semel.api.Records;
import dev.semel.api.Registry;
import dev.semel.api.Sequence;
import dev.semel.api.Settings;
import dev.semel.api.Signal;
import dev.semel.api.State;
import dev.semel.api.Tracking;
import dev.semel.api.Workflow;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/**
 * Stores what the libraries for flows store. Released specimens hold its records, so its names must
 * not change, and nothing of it may expire.
 */
public final class Trips implements Application {
  private static final State TRIP = new State("trip", "new");
  private static final Duration CENTURY = Duration.ofDays(36_500);

  /** Each leg is a call's path. */
  record Trip(List<String> legs) {}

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
    Sequence news = Sequence.declare(app, "news", (_, _) -> {});

    app.command("book", Trip.class, calls, trip::start);
    app.command("return", String.class, calls, back::give);
    app.command("cancel", byte[].class, calls, (tx, _) -> trip.cancel(tx));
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
  }

  private static Effect call(Records trip, String path) {
    return Effect.call("shop", "/trips/" + path, trip.key());
  }
}
