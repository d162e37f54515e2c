package dev.semel.host;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.semel.host.loop.Admission;
import dev.semel.host.runtime.RunClock;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Five model loops behind real admissions, which together can serve {@link #CAPACITY} commands a
 * second. As in a node, a loop hears nothing during a turn, a command needs two backups' loops to
 * commit, and most of its cost comes after that.
 */
public final class ModelCluster {
  public static final int CAPACITY = 5_000;
  static final int GROUPS_A_LOOP = 13;
  private static final long COMMIT_COST_NANOS = MICROSECONDS.toNanos(350);
  private static final long OUTCOME_COST_NANOS = MICROSECONDS.toNanos(650);
  private static final long SYNC_NANOS = MILLISECONDS.toNanos(3);

  /** What happened in one second. Group 0 of each loop is a quiet one. */
  public static final class Second {
    public int settled;
    public int refused;
    public int quietRefused;
    public long longestTurnMillis;
  }

  private record Event(long nanos, Runnable action) {}

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::nanos));
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<ModelLoop> loops = Stream.generate(ModelLoop::new).limit(5).toList();
  private Second second = new Second();
  private long now;

  public List<Second> run(int commandsPerSecond, int seconds) {
    List<Second> timeline = new ArrayList<>();
    while (timeline.size() < seconds) {
      second = new Second();
      long end = now + SECONDS.toNanos(1);
      for (int i = 0; i < commandsPerSecond; i++) {
        ModelLoop loop = loops.get(random.nextInt(loops.size()));
        int group = random.nextInt(500) == 0 ? 0 : random.nextInt(1, GROUPS_A_LOOP);
        loop.post(random.nextLong(now, end), () -> loop.submit(group));
      }
      while (events.element().nanos() < end) {
        Event next = events.remove();
        now = next.nanos();
        next.action().run();
      }
      now = end;
      timeline.add(second);
    }
    return timeline;
  }

  private final class ModelLoop {
    private final Admission admission = new Admission(GROUPS_A_LOOP, 0);
    private List<Runnable> inbox = new ArrayList<>();
    private boolean inTurn;

    /** This loop's time, as its turn goes on. */
    private long nanos;

    ModelLoop() {
      post(0, this::tick);
    }

    void post(long atNanos, Runnable task) {
      events.add(
          new Event(
              atNanos,
              () -> {
                inbox.add(task);
                if (!inTurn) {
                  turn();
                }
              }));
    }

    void submit(int group) {
      if (!admission.tryEnter(group)) {
        second.refused++;
        second.quietRefused += group == 0 ? 1 : 0;
        return;
      }
      int[] acknowledgements = {0};
      Runnable onAcknowledged =
          () -> {
            if (++acknowledgements[0] == 2) {
              commit(group);
            }
          };
      for (ModelLoop backup : loops) {
        if (!backup.equals(this)) {
          backup.post(nanos, () -> post(backup.nanos + SYNC_NANOS, onAcknowledged));
        }
      }
    }

    private void commit(int group) {
      admission.leave(group);
      nanos += COMMIT_COST_NANOS;
      double serviceMillis = 300 * Math.exp(0.8 * random.nextGaussian());
      post(
          nanos + MILLISECONDS.toNanos((long) serviceMillis),
          () -> {
            nanos += OUTCOME_COST_NANOS;
            events.add(new Event(nanos, () -> second.settled++));
          });
    }

    private void tick() {
      admission.onTick(nanos);
      post(nanos + RunClock.TICK_NANOS, this::tick);
    }

    private void turn() {
      List<Runnable> tasks = inbox;
      inbox = new ArrayList<>();
      inTurn = !tasks.isEmpty();
      if (inTurn) {
        nanos = now;
        tasks.forEach(Runnable::run);
        second.longestTurnMillis = Math.max(second.longestTurnMillis, (nanos - now) / 1_000_000);
        events.add(new Event(nanos, this::turn));
      }
    }
  }
}
