package dev.semel.host.loop;

import static java.util.Comparator.comparingLong;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Five model loops behind real admissions, which together can serve {@link #CAPACITY} commands a
 * second. As in a node, a loop hears nothing during a turn, a command needs two backups' loops to
 * commit, and most of its cost comes after that.
 */
final class ModelCluster {
  static final int CAPACITY = 5_000;
  private static final int GROUPS_A_LOOP = 13;
  private static final long READ_COST_NANOS = MICROSECONDS.toNanos(20);
  private static final long DECISION_COST_NANOS = MICROSECONDS.toNanos(120);
  private static final long COMMIT_COST_NANOS = MICROSECONDS.toNanos(360);
  private static final long OUTCOME_COST_NANOS = MICROSECONDS.toNanos(500);
  private static final long TURN_INTERVAL_NANOS = MICROSECONDS.toNanos(2_500);
  private static final long MEASURE_NANOS = MILLISECONDS.toNanos(100);

  /** What happened in one run. Group 0 of each loop is a quiet one. */
  static final class Tally {
    int settled;
    int refused;
    int quietRefused;
    final List<Long> waitMillis = new ArrayList<>();

    long p99Millis() {
      return waitMillis.stream().sorted().toList().get(waitMillis.size() * 99 / 100);
    }
  }

  private record Event(long nanos, long order, Runnable action) {}

  long syncNanos = MILLISECONDS.toNanos(3);

  /** The mean time for which one turn in four loses its processor. */
  long noiseNanos;

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(comparingLong(Event::nanos).thenComparingLong(Event::order));
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<ModelLoop> loops = Stream.generate(ModelLoop::new).limit(5).toList();
  private Tally tally = new Tally();
  private long now;
  private long order;

  /** Offers a multiple of the capacity. */
  Tally run(double load, int seconds) {
    tally = new Tally();
    for (int second = 0; second < seconds; second++) {
      long end = now + SECONDS.toNanos(1);
      for (int i = 0; i < load * CAPACITY; i++) {
        ModelLoop loop = loops.get(random.nextInt(loops.size()));
        int group = random.nextInt(200) == 0 ? 0 : random.nextInt(1, GROUPS_A_LOOP);
        long sentNanos = random.nextLong(now, end);
        loop.post(sentNanos, () -> loop.submit(group, sentNanos));
      }
      while (events.element().nanos() < end) {
        Event next = events.remove();
        now = next.nanos();
        next.action().run();
      }
      now = end;
    }
    return tally;
  }

  /** Holds up one loop in the middle of its next turn. */
  void pause(int index, long millis) {
    ModelLoop loop = loops.get(index);
    loop.post(now, () -> loop.nanos += MILLISECONDS.toNanos(millis));
  }

  private void at(long nanos, Runnable action) {
    events.add(new Event(nanos, order++, action));
  }

  private final class ModelLoop {
    private final Admission admission = new Admission(0, 0);
    private final List<GroupDemand> groups =
        Stream.generate(() -> new GroupDemand(0)).limit(GROUPS_A_LOOP).toList();
    private final List<Runnable> endOfTurn = new ArrayList<>();
    private List<Runnable> inbox = new ArrayList<>();
    private List<Long> batch = new ArrayList<>();
    private boolean inTurn;
    private long turnStartNanos;
    private long lastTurnNanos;
    private long busyNanos;

    /** This loop's time, as its turn goes on. */
    private long nanos;

    ModelLoop() {
      post(0, this::measure);
    }

    void post(long atNanos, Runnable task) {
      at(
          atNanos,
          () -> {
            inbox.add(task);
            if (!inTurn) {
              turn();
            }
          });
    }

    void submit(int index, long sentNanos) {
      GroupDemand group = groups.get(index);
      nanos += READ_COST_NANOS;
      long turnNanos = nanos - turnStartNanos;
      boolean admitted =
          admission.admits(
              group.offeredPerSecond(),
              true,
              lastTurnNanos + turnNanos,
              busyNanos + turnNanos,
              nanos);
      group.onOffered(admitted);
      if (admitted) {
        nanos += DECISION_COST_NANOS;
        batch.add(sentNanos);
      } else {
        tally.refused++;
        tally.quietRefused += index == 0 ? 1 : 0;
      }
    }

    private void seal() {
      List<Long> sealed = batch;
      batch = new ArrayList<>();
      int[] acknowledgements = {0};
      Runnable onAcknowledged =
          () -> {
            if (++acknowledgements[0] == 2) {
              sealed.forEach(this::commit);
            }
          };
      for (ModelLoop backup : loops) {
        if (!backup.equals(this)) {
          Runnable acknowledge = () -> post(backup.nanos, onAcknowledged);
          backup.atEndOfTurnAfter(
              nanos, () -> backup.atEndOfTurnAfter(backup.nanos + syncNanos, acknowledge));
        }
      }
    }

    private void atEndOfTurnAfter(long atNanos, Runnable task) {
      post(atNanos, () -> endOfTurn.add(task));
    }

    private void commit(long sentNanos) {
      admission.onAnswered(nanos);
      nanos += COMMIT_COST_NANOS;
      endOfTurn.add(() -> tally.waitMillis.add((nanos - sentNanos) / 1_000_000));
      double serviceMillis = 300 * Math.exp(0.8 * random.nextGaussian());
      post(
          nanos + MILLISECONDS.toNanos((long) serviceMillis),
          () -> {
            nanos += OUTCOME_COST_NANOS;
            tally.settled++;
          });
    }

    private void measure() {
      groups.forEach(group -> group.measure(nanos, true));
      post(nanos + MEASURE_NANOS, this::measure);
    }

    private void turn() {
      List<Runnable> tasks = inbox;
      inbox = new ArrayList<>();
      inTurn = !tasks.isEmpty();
      if (inTurn) {
        turnStartNanos = now;
        nanos = now;
        tasks.forEach(Runnable::run);
        nanos += random.nextInt(4) == 0 ? (long) (noiseNanos * random.nextExponential()) : 0;
        if (!batch.isEmpty()) {
          seal();
        }
        endOfTurn.forEach(Runnable::run);
        endOfTurn.clear();
        lastTurnNanos = nanos - turnStartNanos;
        busyNanos += lastTurnNanos;
        at(Math.max(nanos, turnStartNanos + TURN_INTERVAL_NANOS), this::turn);
      }
    }
  }
}
