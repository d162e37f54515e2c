package dev.semel.lab.cost;

import dev.semel.lab.faults.Knobs;
import dev.semel.lab.report.Report;
import dev.semel.lab.report.ThreadKind;
import dev.semel.lab.report.ThreadTimes;
import dev.semel.lab.testbed.Trial;
import dev.semel.lab.testbed.TrialContext;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/**
 * Gives each measured second of a run to one setting, in shuffled rounds. The host's speed, the
 * compiled code and the data are then the same for all of them, as they never are in separate runs.
 */
public final class Ablation implements Trial.Script {
  /** The start of each second is not measured, so that every node has taken the setting up. */
  private static final double SETTLING_SECONDS = 0.15;

  /** One second of the run's timeline, and the loops' CPU time in it. */
  private record Slice(int second, double loopMicros) {}

  private record Arm(String name, Map<String, String> knobs, List<Slice> slices) {}

  private final List<Arm> arms;

  public Ablation(List<String> settings, int seconds) {
    arms = settings.stream().map(Ablation::parse).toList();
    if (seconds < 2 * arms.size()) {
      throw new IllegalArgumentException("--duration must give each setting two seconds or more");
    }
  }

  private static Arm parse(String setting) {
    if (!setting.matches("[^:]+:([^=,]+=[^=,]+(,|$))*")) {
      throw new IllegalArgumentException(
          "--setting " + setting + " is not NAME:CLASS.FIELD=VALUE,...");
    }
    String[] words = setting.split("[:=,]", 0);
    Map<String, String> knobs = new HashMap<>();
    for (int i = 1; i < words.length; i += 2) {
      knobs.put(words[i], words[i + 1]);
    }
    Knobs.check(knobs);
    return new Arm(words[0], knobs, new ArrayList<>());
  }

  @Override
  public void play(TrialContext trial) throws Exception {
    ThreadTimes times = new ThreadTimes(Path.of("/proc"), trial.bed()::nodeProcessIds);
    int nodes = trial.bed().cluster().urls().size();
    List<Arm> round = new ArrayList<>();
    for (int second = 0; second < trial.run().durationSeconds(); second++) {
      if (round.isEmpty()) {
        round.addAll(arms);
        Collections.shuffle(round);
      }
      Arm arm = round.removeLast();
      trial.at(second);
      for (int node = 1; node <= nodes; node++) {
        trial.bed().faults(node).change(faults -> faults.knobs = arm.knobs);
      }
      trial.at(second + SETTLING_SECONDS);
      long startNanos = System.nanoTime();
      long before = times.read().getOrDefault(ThreadKind.LOOPS, 0L);
      trial.at(second + 1);
      double seconds = (System.nanoTime() - startNanos) / 1e9;
      long used = times.read().getOrDefault(ThreadKind.LOOPS, 0L) - before;
      arm.slices.add(new Slice(trial.run().warmUpSeconds() + second, used / seconds));
    }
  }

  public void print(Report report, PrintWriter out) {
    List<Report.Second> timeline = report.timeline();
    out.printf("%nsetting              loop µs an order   error   p50 ms   p99 ms%n");
    for (Arm arm : arms) {
      double[] micros = sorted(arm, it -> it.loopMicros / timeline.get(it.second).acknowledged());
      int count = micros.length;
      double mean = Arrays.stream(micros).sum() / count;
      double squares = Arrays.stream(micros).map(it -> (it - mean) * (it - mean)).sum();
      out.printf(
          "%-20s %16.1f %7.1f %8.1f %8.1f%n",
          arm.name,
          mean,
          Math.sqrt(squares / (count - 1) / count),
          sorted(arm, it -> timeline.get(it.second).waitP50Ms())[count / 2],
          sorted(arm, it -> timeline.get(it.second).waitP99Ms())[count / 2]);
    }
  }

  private static double[] sorted(Arm arm, ToDoubleFunction<Slice> figure) {
    return arm.slices.stream().mapToDouble(figure).sorted().toArray();
  }
}
