package dev.semel.server;

import dev.semel.host.port.Loop;
import dev.semel.host.port.WorkerLoop;
import dev.semel.http.PacedLoop;
import dev.semel.http.Transport;
import dev.semel.server.peer.PeerChannels;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.DefaultEventExecutor;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.StreamSupport;

/**
 * The threads that last as long as the process.
 *
 * @param workers each runs its replicas, their clients' and peers' sockets, and their outside calls
 * @param control carries only heartbeats, so that load on the workers cannot delay them
 * @param bulk carries snapshots, and other traffic that nobody waits for
 * @param maintenance opens and closes the host and stores the map, so it may wait for the disk
 */
record Threads(EventLoopGroup workers, EventLoop control, EventLoop bulk, Loop maintenance) {
  /**
   * The time between two turns of a busy worker. A command waits for four turns, half of this on
   * average for each: on its way in, at a backup before and after the sync, and for the commit.
   */
  private static final Duration TURN_INTERVAL = Duration.ofMillis(2);

  static Threads start(int workers) {
    return new Threads(
        Transport.loops("loop", workers, TURN_INTERVAL),
        Transport.loops("control", 1).next(),
        Transport.loops("bulk", 1).next(),
        blocking("maintenance"));
  }

  /** A new thread whose tasks may wait for the disk. */
  static Loop blocking(String name) {
    return asLoop(new DefaultEventExecutor(new DefaultThreadFactory(name, true)));
  }

  /** Wraps an executor so that a task's failure halts the node. Netty would log it and carry on. */
  static Loop asLoop(EventExecutor executor) {
    return new Loop() {
      @Override
      public void execute(Runnable task) {
        executor.execute(() -> Halt.unlessSucceeds(task));
      }

      @Override
      public void schedule(long delayNanos, Runnable task) {
        executor.schedule(() -> Halt.unlessSucceeds(task), delayNanos, TimeUnit.NANOSECONDS);
      }
    };
  }

  List<WorkerLoop> workerLoops() {
    return loops().stream()
        .<WorkerLoop>map(loop -> new Worker((PacedLoop) loop, new ProcessorWaits()))
        .toList();
  }

  List<EventLoop> loops() {
    return StreamSupport.stream(workers.spliterator(), false).map(EventLoop.class::cast).toList();
  }

  /** Has a worker go on in a new thread. The node halts if the system gives it none. */
  void replace(Thread stuck) {
    Halt.unlessSucceeds(
        () -> {
          EventLoop loop =
              loops().stream().filter(it -> it.inEventLoop(stuck)).findAny().orElseThrow();
          ((PacedLoop) loop).replaceThread(stuck);
        });
  }

  PeerChannels channels() {
    return new PeerChannels(loops(), control, bulk);
  }

  /** As with {@link #asLoop}, a task's failure halts the node. */
  private record Worker(PacedLoop loop, ProcessorWaits waits) implements WorkerLoop {
    @Override
    public void execute(Runnable task) {
      loop.execute(() -> Halt.unlessSucceeds(task));
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      loop.schedule(() -> Halt.unlessSucceeds(task), delayNanos, TimeUnit.NANOSECONDS);
    }

    @Override
    public boolean isCurrent() {
      return loop.inEventLoop();
    }

    @Override
    public void atEndOfTurn(Runnable task) {
      loop.atEndOfTurn(() -> Halt.unlessSucceeds(task));
    }

    @Override
    public long busyNanos() {
      return loop.busyNanos();
    }

    @Override
    public double busyShare() {
      return loop.busyShare();
    }

    @Override
    public long processorWaitNanos() {
      return waits.meanNanos();
    }
  }
}
