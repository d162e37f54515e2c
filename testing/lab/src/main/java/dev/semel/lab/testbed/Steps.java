package dev.semel.lab.testbed;

import dev.semel.lab.faults.Faults;
import dev.semel.lab.faults.Knobs;
import dev.semel.lab.load.Workload;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * A script from the command line, of steps such as {@code 10:pace:1.5}. All of them are checked
 * before anything starts. A step waits for the end of the one before it.
 */
public final class Steps implements Trial.Script {
  public static final String FORMS =
      "SECOND:STEP, counted from the end of the warm-up. A step is pace:TIMES, kill:NODE,"
          + " stop:NODE, start:NODE, pause:NODE, resume:NODE, slow:NODE, quick:NODE,"
          + " freeze:NODE:MILLIS, stall:NODE:MILLIS, cap:NODE:MB:OPERATIONS, hog:THREADS:MILLIS,"
          + " set:CLASS.FIELD=VALUE+... or mark. Node 0 is all of them.";

  private interface NodeAction {
    void on(Testbed bed, int node) throws IOException, InterruptedException;
  }

  private static final NodeAction PAUSE = (bed, node) -> bed.cluster().node(node).pause();
  private static final NodeAction RESUME = (bed, node) -> bed.cluster().node(node).resume();

  private record Step(double second, String text, Trial.Script action) {}

  private final Setup setup;
  private final List<Step> steps = new ArrayList<>();

  /** Throws an {@link IllegalArgumentException} that names a step which cannot be played. */
  public Steps(List<String> texts, Setup setup, Workload workload) {
    this.setup = setup;
    for (String text : texts) {
      try {
        List<String> words = List.of(text.split(":", -1));
        require(words.size() >= 2, "it must be " + FORMS);
        double second = Double.parseDouble(words.getFirst());
        require(second >= -workload.warmUp && second < workload.duration, "it is outside the run");
        steps.add(new Step(second, text, action(words.get(1), words.subList(2, words.size()))));
      } catch (NumberFormatException e) {
        throw new IllegalArgumentException("--steps " + text + ": a number is malformed", e);
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException("--steps " + text + ": " + e.getMessage(), e);
      }
    }
    steps.sort(Comparator.comparingDouble(Step::second));
  }

  @Override
  public void play(TrialContext trial) throws Exception {
    for (Step step : steps) {
      trial.at(step.second);
      trial.mark(step.text);
      step.action.play(trial);
    }
  }

  private Trial.Script action(String kind, List<String> words) {
    return switch (kind + "/" + words.size()) {
      case "mark/0" -> Trial.Script.NOTHING;
      case "pace/1" -> pace(Double.parseDouble(words.get(0)));
      case "kill/1" -> onEach(words.get(0), (bed, node) -> bed.cluster().node(node).kill());
      case "stop/1" -> onEach(words.get(0), (bed, node) -> bed.cluster().node(node).stop());
      case "start/1" -> onEach(words.get(0), (bed, node) -> bed.cluster().start(node));
      case "pause/1" -> onEach(words.get(0), ifRunning(PAUSE));
      case "resume/1" -> onEach(words.get(0), ifRunning(RESUME));
      case "slow/1" -> onEach(words.get(0), syncsTake(Faults.SLOW_SYNC_MILLIS));
      case "quick/1" -> onEach(words.get(0), syncsTake(0));
      case "freeze/2" -> spell(words, ifRunning(PAUSE), ifRunning(RESUME));
      case "stall/2" -> spell(words, syncsTake(Faults.STALLED), syncsTake(0));
      case "cap/3" -> cap(words.get(0), DiskCap.parse(words.get(1) + ":" + words.get(2)));
      case "hog/2" -> hog(positive(words.get(0)), positive(words.get(1)));
      case "set/1" -> set(words.get(0));
      default -> throw new IllegalArgumentException("it must be " + FORMS);
    };
  }

  private Trial.Script onEach(String which, NodeAction action) {
    int named = Integer.parseInt(which);
    require(named >= 0 && named <= setup.nodes, "the nodes are 1 to " + setup.nodes);
    int[] nodes = named == 0 ? IntStream.rangeClosed(1, setup.nodes).toArray() : new int[] {named};
    return trial -> {
      for (int node : nodes) {
        action.on(trial.bed(), node);
      }
    };
  }

  /** It sleeps between the two, so that a late start does not shorten the spell. */
  private Trial.Script spell(List<String> words, NodeAction begin, NodeAction end) {
    Trial.Script beginning = onEach(words.get(0), begin);
    Trial.Script ending = onEach(words.get(0), end);
    int millis = positive(words.get(1));
    return trial -> {
      beginning.play(trial);
      Thread.sleep(millis);
      ending.play(trial);
    };
  }

  private Trial.Script cap(String which, DiskCap cap) {
    require(setup.diskCap != null, "it needs --disk-cap");
    return onEach(which, (bed, node) -> bed.capDisk(node, cap));
  }

  /** Fields that the step leaves out go back to their original values. */
  private Trial.Script set(String settings) {
    Map<String, String> knobs = new HashMap<>();
    for (String setting : settings.isEmpty() ? new String[0] : settings.split("\\+", -1)) {
      String[] sides = setting.split("=", -1);
      require(sides.length == 2, "a setting is CLASS.FIELD=VALUE");
      knobs.put(sides[0], sides[1]);
    }
    Knobs.check(knobs);
    return onEach("0", (bed, node) -> bed.faults(node).change(faults -> faults.knobs = knobs));
  }

  private static Trial.Script pace(double multiple) {
    require(multiple > 0 && Double.isFinite(multiple), "the pace must be positive");
    return trial -> trial.pace(multiple);
  }

  /** Takes processors away, as a busy host does. */
  private static Trial.Script hog(int threads, int millis) {
    return _ -> {
      long endNanos = System.nanoTime() + millis * 1_000_000L;
      Runnable spin =
          () -> {
            while (System.nanoTime() - endNanos < 0) {
              Thread.onSpinWait();
            }
          };
      for (int i = 0; i < threads; i++) {
        Thread.ofPlatform().name("hog").daemon().start(spin);
      }
    };
  }

  private static NodeAction syncsTake(long millis) {
    return (bed, node) -> bed.faults(node).change(faults -> faults.syncMillis = millis);
  }

  /** A step for all nodes may come while some are down. */
  private static NodeAction ifRunning(NodeAction action) {
    return (bed, node) -> {
      if (bed.cluster().node(node).process().isAlive()) {
        action.on(bed, node);
      }
    };
  }

  private static int positive(String word) {
    int value = Integer.parseInt(word);
    require(value > 0, word + " must be positive");
    return value;
  }

  private static void require(boolean condition, String rule) {
    if (!condition) {
      throw new IllegalArgumentException(rule);
    }
  }
}
