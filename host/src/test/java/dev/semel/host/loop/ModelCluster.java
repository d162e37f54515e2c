package dev.semel.host.loop;

import static java.util.Comparator.comparingLong;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.semel.host.policy.Policy.Overload;
import java.util.ArrayDeque;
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
  private static final long CALLS_COST_NANOS = MICROSECONDS.toNanos(360);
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

  /** How many times its usual cost all work has, as in code that is not compiled. */
  int slowness = 1;

  /** Further outcomes wait for the next turn, as they do behind a group's slice of time. */
  int outcomesATurn = Integer.MAX_VALUE;

  long longestTurnNanos;
  long mostBehindNanos;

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

  /** Tells every loop that it has taken groups over. */
  void takeOver() {
    loops.forEach(loop -> loop.admission.onNewPrimary(now));
  }

  private void at(long nanos, Runnable action) {
    events.add(new Event(nanos, order++, action));
  }

  private final class Command implements Admission.Request {
    private final ModelLoop loop;
    private final int group;
    private final long sentNanos;
    private final double rank;

    Command(ModelLoop loop, int group, long sentNanos, double rank) {
      this.loop = loop;
      this.group = group;
      this.sentNanos = sentNanos;
      this.rank = rank;
    }

    @Override
    public double rank() {
      return rank;
    }

    @Override
    public void start() {
      loop.work(DECISION_COST_NANOS);
      loop.batch.add(sentNanos);
    }

    @Override
    public void refuse() {
      tally.refused++;
      tally.quietRefused += group == 0 ? 1 : 0;
    }
  }

  private final class ModelLoop {
    private final Admission<Command> admission = new Admission<>(0, 0);
    private final List<GroupDemand> groups =
        Stream.generate(() -> new GroupDemand(0)).limit(GROUPS_A_LOOP).toList();
    private final List<Runnable> endOfTurn = new ArrayList<>();
    private final ArrayDeque<Long> calls = new ArrayDeque<>();
    private final ArrayDeque<Long> outcomes = new ArrayDeque<>();
    private List<Runnable> inbox = new ArrayList<>();
    private List<Long> batch = new ArrayList<>();
    private boolean inTurn;
    private long turnStartNanos;
    private long busyNanos;
    private long calledBusyNanos;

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

    void work(long costNanos) {
      nanos += slowness * costNanos;
    }

    void submit(int index, long sentNanos) {
      GroupDemand group = groups.get(index);
      work(READ_COST_NANOS);
      group.onOffered();
      Command command = new Command(this, index, sentNanos, group.drawRank(random));
      if (admission.tryStart()) {
        command.start();
      } else {
        admission.add(command);
      }
    }

    private void endRound() {
      long otherNanos = busySoFarNanos() - calledBusyNanos;
      long endNanos = nanos + Math.clamp(otherNanos, Overload.CALLS_NANOS, Overload.ROUND_NANOS);
      while (nanos < endNanos && calls.poll() != null) {
        call();
      }
      calledBusyNanos = busySoFarNanos();
      for (int left = outcomesATurn; left > 0 && outcomes.poll() != null; left--) {
        work(OUTCOME_COST_NANOS);
        tally.settled++;
      }
      long behindNanos = Math.max(ageNanos(calls), ageNanos(outcomes));
      mostBehindNanos = Math.max(mostBehindNanos, behindNanos);
      admission.nextRound(behindNanos, busySoFarNanos(), nanos);
      if (admission.hasWaiting() || !outcomes.isEmpty() || !calls.isEmpty()) {
        inbox.add(() -> {});
      }
    }

    private long busySoFarNanos() {
      return busyNanos + nanos - turnStartNanos;
    }

    private long ageNanos(ArrayDeque<Long> owed) {
      return owed.isEmpty() ? 0 : nanos - owed.element();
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
      admission.onCommit();
      endOfTurn.add(() -> tally.waitMillis.add((nanos - sentNanos) / 1_000_000));
      calls.add(nanos);
    }

    private void call() {
      work(CALLS_COST_NANOS);
      double serviceMillis = 300 * Math.exp(0.8 * random.nextGaussian());
      post(nanos + MILLISECONDS.toNanos((long) serviceMillis), () -> outcomes.add(nanos));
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
        endRound();
        if (!batch.isEmpty()) {
          seal();
        }
        endOfTurn.forEach(Runnable::run);
        endOfTurn.clear();
        longestTurnNanos = Math.max(longestTurnNanos, nanos - turnStartNanos);
        busyNanos += nanos - turnStartNanos;
        at(Math.max(nanos, turnStartNanos + TURN_INTERVAL_NANOS), this::turn);
      }
    }
  }
}
