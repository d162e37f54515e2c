package dev.semel.host.loop;

import static java.util.Comparator.comparingLong;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.engine.TurnBudget;
import dev.semel.format.Range;
import dev.semel.host.port.WorkerLoop;
import dev.semel.host.runtime.Lifecycle;
import dev.semel.primary.port.CallListener;
import dev.semel.primary.port.DestinationChannel;
import dev.semel.primary.port.EffectCall;
import dev.semel.primary.port.ReceiverTime;
import dev.semel.primary.port.Result;
import dev.semel.primary.port.Sender;
import dev.semel.primary.port.SpoolFile;
import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A group that neither writes nor sends, on two loops that the test runs by hand. */
class GroupExecutorTest implements Resident.Work {
  private record Timer(long dueNanos, Runnable fire) {}

  private final PriorityQueue<Timer> timers = new PriorityQueue<>(comparingLong(Timer::dueNanos));
  private final Lifecycle lifecycle = new Lifecycle(null);
  private final List<String> ran = new ArrayList<>();
  private final CachingSender sender = new CachingSender();
  private long nanos;
  private ManualLoop running;
  private final ManualLoop first = new ManualLoop(0);
  private final ManualLoop second = new ManualLoop(1);
  private final GroupExecutor executor =
      new GroupExecutor(0, this, first.groups, new SplittableRandom(1));

  @Test
  void tasksKeepTheirOrderAcrossAMove() {
    executor.execute(() -> note("a"));
    executor.execute(() -> executor.moveTo(second.groups));
    executor.execute(() -> note("b"));
    second.execute(() -> executor.dispatch(() -> note("c")));
    first.drain();
    first.execute(() -> executor.dispatch(() -> note("d")));
    second.drain();
    first.drain();
    second.drain();

    assertThat(ran).containsExactly("a on 0", "b on 1", "c on 1", "d on 1");
  }

  @Test
  void aTaskRunsAtOnceOnItsOwnLoopButNeverInsideAnother() {
    first.execute(
        () -> {
          executor.dispatch(
              () -> {
                executor.dispatch(() -> note("inner"));
                note("outer");
              });
          note("caller");
        });
    first.drain();

    assertThat(ran).containsExactly("outer on 0", "caller on 0", "inner on 0");
  }

  @Test
  void queuedTasksDoNotKeepOthersFromRunningAtOnce() {
    first.execute(
        () -> {
          executor.dispatch(() -> note("read"));
          note("caller");
        });
    executor.execute(() -> note("queued"));
    first.drain();

    assertThat(ran).containsExactly("queued on 0", "read on 0", "caller on 0");
  }

  @Test
  void longTasksThatQueueOthersLetTheLoopDoItsOtherWork() {
    executor.execute(
        () -> {
          nanos += MILLISECONDS.toNanos(100);
          executor.execute(() -> note("rerun"));
          first.execute(() -> note("heartbeat"));
        });
    first.drain();

    assertThat(ran).containsExactly("heartbeat on 0", "rerun on 0");
  }

  @Test
  void aRequestForAGroupOnItsWayIsAnsweredIfTheHostEnds() {
    executor.execute(() -> executor.moveTo(second.groups));
    first.drain();
    executor.dispatch(() -> note("served"), () -> note("refused"));
    lifecycle.end();
    second.drain();

    assertThat(ran).containsExactly("refused on 1");
  }

  @Test
  void theClockOfAGroupThatMovesBetweenRestingLoopsNeitherLosesNorGains() {
    first.groups.ticker.start();
    second.groups.ticker.start();
    List<Long> errors = new ArrayList<>();
    for (int millis = 0; millis < 2_000; millis++) {
      nanos = MILLISECONDS.toNanos(millis);
      while (!timers.isEmpty() && timers.element().dueNanos() <= nanos) {
        timers.remove().fire().run();
      }
      if (millis % 37 == 0) {
        GroupLoop target = (millis % 2 == 0 ? second : first).groups;
        executor.execute(() -> executor.moveTo(target));
        executor.execute(() -> errors.add(executor.nanos() - nanos));
      }
      first.drain();
      second.drain();
      first.drain();
    }

    assertThat(errors).hasSizeGreaterThan(50).containsOnly(0L);
  }

  @Test
  void aSenderKeepsNoEngineInMemoryAfterItsViewHasEnded() {
    GroupCalls calls = new GroupCalls(executor);
    WeakReference<CallListener> engine = sendFromAnEngine(calls);
    System.gc();
    sender.listener.accept(1, new Result.InProgress());
    first.drain();

    calls.dropListeners();
    System.gc();
    sender.listener.accept(2, new Result.InProgress());
    first.drain();

    assertThat(engine.get()).isNull();
    assertThat(ran).containsExactly("result 1 on 0");
  }

  private WeakReference<CallListener> sendFromAnEngine(GroupCalls calls) {
    CallListener engine = (sequence, _) -> note("result " + sequence);
    calls.send(
        new DestinationChannel(null, 1, 0, 1, 1, "store"),
        new EffectCall.Fenced(1, "/charge", new byte[0], null, 0),
        engine);
    return new WeakReference<>(engine);
  }

  @Override
  public void tick() {}

  @Override
  public void report() {}

  @Override
  public Resident.Pace pace() {
    return Resident.Pace.PASSIVE;
  }

  @Override
  public long behindNanos() {
    return 0;
  }

  @Override
  public void makeCalls() {}

  @Override
  public void afterTask() {}

  @Override
  public void seal(TurnBudget budget) {}

  private void note(String task) {
    ran.add(task + " on " + running.groups.index);
  }

  /** Keeps the latest listener, as the real sender does. */
  private static final class CachingSender implements Sender {
    CallListener listener;

    @Override
    public SpoolFile newSpoolFile() {
      throw new UnsupportedOperationException();
    }

    @Override
    public void send(DestinationChannel channel, EffectCall call, CallListener listener) {
      this.listener = listener;
    }

    @Override
    public void fence(
        DestinationChannel channel, ReceiverTime lease, Consumer<Result.OfFence> then) {}

    @Override
    public void taken(
        DestinationChannel channel,
        long after,
        long upTo,
        int limit,
        Consumer<Result.OfTaken> then) {}

    @Override
    public void closed(
        DestinationChannel channel,
        List<Range> ranges,
        long acceptedAbove,
        Consumer<Result.OfFence> then) {}
  }

  private final class ManualLoop implements WorkerLoop {
    final GroupLoop groups;
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();

    ManualLoop(int index) {
      groups =
          new GroupLoop(
              index, this, sender, null, new PeerFrames(null), null, lifecycle, () -> nanos);
    }

    void drain() {
      running = this;
      while (!tasks.isEmpty()) {
        tasks.remove().run();
      }
      running = null;
    }

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      timers.add(new Timer(nanos + delayNanos, () -> execute(task)));
    }

    @Override
    public boolean isCurrent() {
      return equals(running);
    }

    @Override
    public void atEndOfTurn(Runnable task) {
      execute(task);
    }

    @Override
    public void laterInTurn(Runnable task) {
      execute(task);
    }

    @Override
    public void nudge() {}

    @Override
    public void setInterval(long nanos) {}

    @Override
    public long busyNanos() {
      return 0;
    }

    @Override
    public long processorWaitNanos() {
      return 0;
    }
  }
}
