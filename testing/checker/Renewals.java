import dev.semel.api.*;
import java.time.ZoneOffset;
import java.util.*;

/** Runs every minute on each key, beside the marketplace. Its record says what has run. */
public class Renewals implements Application {
  /**
   * @param runs each run's due time, and the machine's monotonic time
   * @param runsAtStop how many there were when it was stopped, or -1
   */
  public record Series(long beganMillis, List<List<Long>> runs, int runsAtStop) {}

  public String name() {
    return "renewals";
  }

  public void register(Registry registry, Settings settings) {
    Schedule schedule =
        Schedule.declare(
            this,
            registry,
            "renewal",
            Set.of(),
            (tx, due) -> {
              Series it = tx.get("series", Series.class).orElseThrow();
              List<List<Long>> runs = new ArrayList<>(it.runs());
              runs.add(List.of(due.toEpochMilli(), System.nanoTime()));
              tx.put("series", new Series(it.beganMillis(), runs, it.runsAtStop()));
              return 0;
            });
    registry.command(
        "start",
        byte[].class,
        (tx, _) -> {
          tx.put("series", new Series(tx.now().toEpochMilli(), List.of(), -1));
          schedule.start(tx, "* * * * *", ZoneOffset.UTC, Schedule.Missed.RUN_ALL);
          return 0;
        });
    registry.command(
        "stop",
        byte[].class,
        (tx, _) -> {
          Series it = tx.get("series", Series.class).orElseThrow(() -> Refusal.conflict("none"));
          tx.put("series", new Series(it.beganMillis(), it.runs(), it.runs().size()));
          schedule.stop(tx);
          return 0;
        });
    registry.query("series", (records, _) -> records.get("series", Series.class).stream().toList());
  }
}
