package dev.semel.lab.flows;

import dev.semel.client.Call;
import dev.semel.client.SemelClient;
import dev.semel.lab.load.Workload;
import dev.semel.lab.record.RunDescription;
import dev.semel.lab.testbed.Setup;
import dev.semel.lab.testbed.TrialContext;
import dev.semel.server.map.StatusJson;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/**
 * Sets timers in bulk beside the reference workload, whose orders each set and unschedule one too.
 */
public final class TimerBench {
  private static final int TIMERS_A_KEY = 16;

  @Option(
      names = "--waiting",
      paramLabel = "N",
      description = "Timers that are set first, and are due in the next weeks (0).")
  private int waiting;

  @Option(
      names = "--burst",
      paramLabel = "N",
      description =
          "Timers that are set in the warm-up, and are all due halfway through the run (0).")
  private int burst;

  @Option(
      names = "--spread",
      paramLabel = "TIME",
      converter = Workload.Time.class,
      description = "Spreads those over this long (0s).")
  private Duration spread = Duration.ZERO;

  public void prepare(Setup setup) {
    if (waiting < 0 || burst < 0) {
      throw new IllegalArgumentException("--waiting and --burst cannot be negative");
    }
    LabJar.replaceLarkfield(setup, TimedLarkfield.class);
  }

  /** Sets the timers that only wait. */
  public void preload(SemelClient client, PrintWriter out) {
    long began = System.currentTimeMillis();
    fill(client, "waiting-", waiting, began + Duration.ofDays(1).toMillis(), Duration.ofDays(30));
    out.printf("Set %,d timers in %,d ms.%n", waiting, System.currentTimeMillis() - began);
  }

  /** Sets the timers that fire. */
  public void play(SemelClient client, TrialContext trial) {
    RunDescription run = trial.run();
    long dueMillis =
        run.startMicros() / 1000 + 1000L * run.warmUpSeconds() + 500L * run.durationSeconds();
    fill(client, "burst-", burst, dueMillis, spread);
    if (burst > 0 && System.currentTimeMillis() > dueMillis) {
      throw new IllegalStateException(
          "the burst was due before it was set; give a longer --duration");
    }
  }

  /**
   * Prints how the burst went, and returns whether each of its timers fired once and none early.
   */
  public boolean report(SemelClient client, PrintWriter out) {
    List<TimedLarkfield.Rung> keys =
        Patient.each(
            keys(burst),
            key ->
                StatusJson.read(
                    Patient.ask(client, Call.query("larkfield", "burst-" + key, "rung")).body(),
                    TimedLarkfield.Rung.class));
    long wrong = keys(burst).filter(key -> keys.get(key).count() != countAt(key, burst)).count();
    long leastLate = keys.stream().mapToLong(TimedLarkfield.Rung::leastLate).min().orElse(0);
    long mostLate = keys.stream().mapToLong(TimedLarkfield.Rung::mostLate).max().orElse(0);
    out.printf(
        "Timers     %,d due; late by %,d to %,d ms; %,d a second; %,d keys with a wrong count%n",
        burst,
        leastLate,
        mostLate,
        1000L * burst / Math.max(1, spread.toMillis() + mostLate),
        wrong);
    return wrong == 0 && leastLate >= 0;
  }

  private static void fill(
      SemelClient client, String prefix, int count, long firstMillis, Duration over) {
    var _ =
        Patient.each(
            keys(count),
            key -> {
              long start =
                  firstMillis
                      + new SplittableRandom(key).nextLong(over.toMillis() / TIMERS_A_KEY + 1);
              byte[] body =
                  StatusJson.write(
                      new TimedLarkfield.Fill(countAt(key, count), start, start + over.toMillis()));
              return Patient.ask(
                      client, Call.command("larkfield", prefix + key, "fill", "fill", body))
                  .status();
            });
  }

  private static Stream<Integer> keys(int timers) {
    return IntStream.range(0, Math.ceilDiv(timers, TIMERS_A_KEY)).boxed();
  }

  private static int countAt(int key, int timers) {
    return Math.min(TIMERS_A_KEY, timers - key * TIMERS_A_KEY);
  }
}
