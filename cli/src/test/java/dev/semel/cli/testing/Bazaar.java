package dev.semel.cli.testing;

import static java.util.stream.Collectors.joining;

import dev.semel.api.Application;
import dev.semel.api.Effect;
import dev.semel.api.Join;
import dev.semel.api.Registry;
import dev.semel.api.Saga;
import dev.semel.api.Schedule;
import dev.semel.api.Schedule.Missed;
import dev.semel.api.Sequence;
import dev.semel.api.Settings;
import dev.semel.api.Signal;
import dev.semel.api.State;
import dev.semel.api.Tracking;
import dev.semel.api.Transaction;
import java.time.Duration;
import java.time.ZoneId;
import java.util.List;
import java.util.Set;

/** Uses the libraries on the API. {@code typescript/test/bazaar.ts} does the same as a worker. */
public final class Bazaar implements Application {
  private static final State ORDER = new State("order", "new");

  @Override
  public String name() {
    return "bazaar";
  }

  @Override
  public void register(Registry plain, Settings settings) {
    Registry registry =
        new Tracking().history(Duration.ofDays(90)).list(ORDER, "held", "failed").on(plain);
    Sequence events = Sequence.declare(registry, "events", (_, _) -> {});
    registry.command(
        "move",
        String.class,
        Set.of("bus"),
        (tx, state) -> {
          int number = tx.get("moves", Integer.class).orElse(0) + 1;
          tx.put("moves", number);
          events.emit(
              tx, Effect.call("bus", "/events/" + number, tx.key()).once("" + number), state);
          return ORDER.enter(tx, state);
        });
    registry.command(
        "capture",
        byte[].class,
        Set.of("bus"),
        (tx, _) -> {
          ORDER.expect(tx, "failed");
          tx.emit(Effect.call("bus", "/captures", tx.key()).then("captured", "again"));
          return ORDER.enter(tx, "capturing");
        });
    registry.outcome(
        "captured",
        (tx, it) ->
            tx.schedule(
                "close", Duration.ZERO, "close", it.headers().getOrDefault("location", "")));
    registry.internal("close", String.class, ORDER::enter);
    registry.command(
        "nag",
        byte[].class,
        (tx, _) -> {
          tx.emit(Effect.send("bazaar", tx.key(), "capture", 0));
          tx.schedule("nag", Duration.ZERO, "capture", 0);
          return true;
        });
    registry.command(
        "remind",
        byte[].class,
        (tx, _) -> {
          tx.schedule("remind", Duration.ZERO, "announce", "/reminder");
          return true;
        });
    registry.internal(
        "announce",
        String.class,
        Set.of("bus"),
        (tx, path) -> {
          events.emit(tx, Effect.call("bus", path, tx.key()));
          return true;
        });
    declareFlows(registry);
    declareQuotes(registry);
    registry.command(
        "forget",
        byte[].class,
        (tx, _) -> {
          tx.purge();
          return true;
        });
  }

  private static Effect bus(Transaction tx, String path) {
    return Effect.call("bus", path, tx.key());
  }

  private static void declareQuotes(Registry registry) {
    Join quotes =
        Join.declare(
            registry,
            "quotes",
            (tx, all) ->
                tx.emit(
                    bus(
                        tx,
                        all.stream()
                            .map(it -> it.context() + it.index() + "-" + it.status())
                            .collect(joining("/", "/quoted/", "")))));
    registry.command(
        "quote",
        byte[].class,
        Set.of("bus"),
        (tx, _) -> {
          Effect refused = Effect.send("bazaar", tx.key(), "capture", 0);
          quotes.emit(tx, List.of(bus(tx, "/a"), refused, bus(tx, "/b")), "q");
          return true;
        });
  }

  private void declareFlows(Registry registry) {
    Saga saga = Saga.declare(registry, "booking", (tx, _) -> ORDER.enter(tx, "failed"));
    Signal<String> scan =
        Signal.declare(
            registry,
            "scan",
            String.class,
            Set.of("bus"),
            (tx, state) -> {
              saga.commit(tx);
              ORDER.enter(tx, state);
            },
            saga::undo);
    Saga.Step book =
        saga.step(
            "book",
            (tx, _) -> Effect.call("bus", "/unbook", tx.key()).once("unbook"),
            (tx, _) -> scan.await(tx, Duration.ofSeconds(1)));
    Saga.Step hold =
        saga.step(
            "hold",
            (tx, _) -> Effect.call("bus", "/release", tx.key()),
            (tx, _) -> book.start(tx, Effect.call("bus", "/book", tx.key())));
    Saga.Steps reserve = saga.join("reserve", (tx, _) -> scan.await(tx, Duration.ofSeconds(1)));
    registry.command(
        "reserve",
        byte[].class,
        Set.of("bus"),
        (tx, _) -> {
          reserve.start(tx, List.of(hold.with(bus(tx, "/hold")), book.with(bus(tx, "/book"))));
          return true;
        });
    Schedule renewal =
        Schedule.declare(
            this, registry, "renewal", Set.of(), (tx, _) -> ORDER.expect(tx, "subscribed"));
    registry.command("scan", String.class, scan::give);
    registry.command(
        "cancel",
        byte[].class,
        Set.of("bus"),
        (tx, _) -> {
          scan.cancel(tx);
          saga.undo(tx);
          return true;
        });
    registry.command(
        "book",
        byte[].class,
        Set.of("bus"),
        (tx, _) -> {
          hold.start(tx, Effect.call("bus", "/hold", tx.key()));
          return true;
        });
    registry.command(
        "subscribe",
        String.class,
        (tx, cron) -> renewal.start(tx, cron, ZoneId.of("Europe/London"), Missed.RUN_ONCE));
  }
}
