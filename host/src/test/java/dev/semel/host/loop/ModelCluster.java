package dev.semel.host.loop;

import static java.util.Comparator.comparingDouble;
import static java.util.Comparator.comparingLong;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.semel.engine.TurnBudget;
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

  /** So much of a decision's cost moves to its calls. */
  long deferredNanos;

  /** By what share all work gets dearer for each second that owed work has lately been behind. */
  double latenessCost;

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

  private static final class ModelGroup {
    final ArrayDeque<Request> requests = new ArrayDeque<>();
    final Precedence precedence = new Precedence();
  }

  private record Request(long sentNanos, long readNanos) {}

  private final class ModelLoop {
    private final Admission admission = new Admission(0);
    private final List<ModelGroup> groups =
        Stream.generate(ModelGroup::new).limit(GROUPS_A_LOOP).toList();
    private final List<Runnable> endOfTurn = new ArrayList<>();
    private final ArrayDeque<Long> calls = new ArrayDeque<>();
    private final ArrayDeque<Long> outcomes = new ArrayDeque<>();
    private List<Runnable> inbox = new ArrayList<>();
    private List<Long> batch = new ArrayList<>();
    private boolean inTurn;
    private long turnStartNanos;
    private long busyNanos;
    private long lostNanos;
    private double processorShare = 1;

    /** How far owed work has been behind since about the last checkpoint. */
    private double lateSeconds;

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
      nanos += (long) (slowness * costNanos * (1 + latenessCost * lateSeconds));
    }

    void submit(int index, long sentNanos) {
      work(READ_COST_NANOS);
      groups.get(index).requests.add(new Request(sentNanos, nanos));
    }

    private void endRound() {
      long behindNanos = Math.max(ageNanos(calls), ageNanos(outcomes));
      mostBehindNanos = Math.max(mostBehindNanos, behindNanos);
      long endNanos = nanos + admission.takeCallNanos(behindNanos);
      while (nanos < endNanos && calls.poll() != null) {
        call();
      }
      TurnBudget budget = admission.beforeHandlers(behindNanos, nanos);
      for (int left = outcomesATurn;
          left > 0 && budget.outcomes.leftNanos() > 0 && outcomes.poll() != null;
          left--) {
        spend(budget.outcomes, OUTCOME_COST_NANOS);
        tally.settled++;
      }
      for (ModelGroup group :
          groups.stream()
              .sorted(comparingDouble(it -> it.precedence.rank(budget, 0, now)))
              .toList()) {
        group.precedence.before(budget);
        runRequests(group, budget);
        group.precedence.after(budget, now);
      }
      admission.afterHandlers(behindNanos, processorShare, nanos);
      if (budget.waiting() > 0 || !outcomes.isEmpty() || !calls.isEmpty()) {
        inbox.add(() -> {});
      }
    }

    private void runRequests(ModelGroup group, TurnBudget budget) {
      ArrayDeque<Request> queue = group.requests;
      while (!queue.isEmpty() && budget.requests.leftNanos() > 0) {
        spend(budget.requests, DECISION_COST_NANOS - deferredNanos);
        budget.onRun(1);
        batch.add(queue.remove().sentNanos());
      }
      int refused = 0;
      for (; waitNanos(queue) > budget.patienceNanos; refused++) {
        queue.remove();
      }
      budget.onLeftOver(refused, queue.size(), waitNanos(queue));
      tally.refused += refused;
      tally.quietRefused += group.equals(groups.getFirst()) ? refused : 0;
    }

    private long waitNanos(ArrayDeque<Request> queue) {
      return queue.isEmpty() ? 0 : nanos - queue.element().readNanos();
    }

    private void spend(TurnBudget.Share share, long costNanos) {
      long startNanos = nanos;
      work(costNanos);
      share.spend(nanos - startNanos);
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
      endOfTurn.add(() -> tally.waitMillis.add((nanos - sentNanos) / 1_000_000));
      calls.add(nanos);
    }

    private void call() {
      work(CALLS_COST_NANOS + deferredNanos);
      double serviceMillis = 300 * Math.exp(0.8 * random.nextGaussian());
      post(nanos + MILLISECONDS.toNanos((long) serviceMillis), () -> outcomes.add(nanos));
    }

    private long loseProcessor() {
      long lost = (long) (noiseNanos * random.nextExponential());
      lostNanos += lost;
      return lost;
    }

    private void measure() {
      processorShare = 1 - lostNanos / (busyNanos + 1.0);
      lateSeconds += (Math.max(ageNanos(calls), ageNanos(outcomes)) / 1e9 - lateSeconds) / 30;
      busyNanos = 0;
      lostNanos = 0;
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
        nanos += random.nextInt(4) == 0 ? loseProcessor() : 0;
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
