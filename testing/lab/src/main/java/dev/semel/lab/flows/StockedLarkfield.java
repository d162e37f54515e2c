package dev.semel.lab.flows;

import dev.semel.api.Application;
import dev.semel.api.Effect;
import dev.semel.api.Outcome;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.api.Transaction;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/** Larkfield, where each order reserves stock at another key by a message, and times its answer. */
public final class StockedLarkfield implements Application {
  /** Longer round trips count as this long. */
  static final int MOST_MILLIS = 2000;

  private static final int ITEMS = 100_000;
  private static final double ZIPF_SPAN = Math.pow(ITEMS + 1, 0.1) - 1;

  /** How many round trips one process has timed, by their length in milliseconds. */
  record Trips(long process, List<Long> counts) {}

  private final AtomicLongArray trips = new AtomicLongArray(MOST_MILLIS + 1);

  @Override
  public String name() {
    return "larkfield";
  }

  @Override
  public void register(Registry registry, Settings settings) {
    new Extended(registry, StockedLarkfield::send, (_, _) -> {}).registerLarkfield(settings);
    registry.command("reserve", Integer.class, Set.of(), StockedLarkfield::reserve);
    registry.outcome("reserved", (_, outcome) -> time(outcome));
    long process = ThreadLocalRandom.current().nextLong();
    registry.query(
        "trips",
        (_, _) ->
            new Trips(
                process, IntStream.rangeClosed(0, MOST_MILLIS).mapToObj(trips::get).toList()));
  }

  private static void send(Transaction tx) {
    // Zipf 0.9, by the inverse of its continuous distribution.
    int item = (int) Math.pow(ThreadLocalRandom.current().nextDouble(ZIPF_SPAN) + 1, 10);
    tx.emit(
        Effect.send("larkfield", "item-" + item, "reserve", 1)
            .then("reserved", Long.toString(System.currentTimeMillis())));
  }

  private static long reserve(Transaction tx, int count) {
    long taken = tx.get("taken", Long.class).orElse(0L) + count;
    tx.put("taken", taken);
    return taken;
  }

  private void time(Outcome outcome) {
    if (outcome.body(Long.class) > 0) {
      long millis = System.currentTimeMillis() - Long.parseLong(outcome.context());
      trips.incrementAndGet(Math.clamp(millis, 0, MOST_MILLIS));
    }
  }
}
