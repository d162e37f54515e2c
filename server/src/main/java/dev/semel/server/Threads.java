package dev.semel.server;

import dev.semel.host.port.Loop;
import dev.semel.host.port.WorkerLoop;
import dev.semel.http.PacedLoop;
import dev.semel.http.Transport;
import dev.semel.server.monitor.StallLog;
import dev.semel.server.peer.PeerChannels;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.DefaultEventExecutor;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.EventExecutorGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.StreamSupport;

/** A node's threads, apart from those that wait for its disk. */
final class Threads {
  private final List<EventExecutorGroup> all = new ArrayList<>();
  private final Consumer<Throwable> halt;
  private final Loop maintenance = blocking("maintenance");
  private final EventLoopGroup workers;
  private final EventLoop control = Transport.loops("control", 1).next();
  private final EventLoop bulk = Transport.loops("bulk", 1).next();

  Threads(int workerCount, Consumer<Throwable> halt) {
    this.halt = halt;
    workers =
        workerCount == 1
            ? Transport.loops("loop", 1)
            : Transport.loopsBesideOne("loop", workerCount);
    all.addAll(List.of(workers, control, bulk));
  }

  /**
   * Each runs replicas, their clients' sockets and their outside calls. The first is the
   * replication loop, which has the peers' sockets too, and is not counted unless it is alone. It
   * is dealt no client's connection, so a flood delays no commit.
   */
  EventLoopGroup workers() {
    return workers;
  }

  /** Starts the one loop of the webhooks' port, so that a flood there can take only one core. */
  EventLoopGroup newWebhookLoop() {
    EventLoopGroup loop = Transport.loops("webhooks", 1);
    all.add(loop);
    return loop;
  }

  /** Carries only heartbeats, so that load on the workers cannot delay them. */
  EventLoop control() {
    return control;
  }

  /** Carries snapshots, and other traffic that nobody waits for. */
  EventLoop bulk() {
    return bulk;
  }

  /** Opens and closes the host and stores the map, so it may wait for the disk. */
  Loop maintenance() {
    return maintenance;
  }

  /** A new thread whose tasks may wait for the disk. */
  Loop blocking(String name) {
    EventExecutor thread = new DefaultEventExecutor(new DefaultThreadFactory(name, true));
    all.add(thread);
    return asLoop(thread);
  }

  /** Runs a task, and halts the node if it throws. */
  void runOrHalt(Runnable task) {
    try {
      task.run();
    } catch (Exception | Error cause) { // An abandoned thread must pass through.
      halt.accept(cause);
    }
  }

  void logStalls() {
    List<EventLoop> watched = new ArrayList<>(loops());
    watched.add(control);
    Loop own = blocking("stall-log");
    own.execute(() -> new StallLog(own, watched).watch());
  }

  /** Ends every thread, which closes its sockets. */
  void close() {
    all.stream()
        .map(group -> group.shutdownGracefully(0, 0, TimeUnit.SECONDS))
        .toList()
        .forEach(ended -> ended.awaitUninterruptibly());
  }

  /** Wraps an executor so that a task's failure halts the node. Netty would log it and carry on. */
  Loop asLoop(EventExecutor executor) {
    return new Loop() {
      @Override
      public void execute(Runnable task) {
        executor.execute(() -> runOrHalt(task));
      }

      @Override
      public void schedule(long delayNanos, Runnable task) {
        executor.schedule(() -> runOrHalt(task), delayNanos, TimeUnit.NANOSECONDS);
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

  /** A client waits for some calls, which any worker may have to make. */
  void hurryCalls() {
    workers.forEach(loop -> ((PacedLoop) loop).beat().hurry());
  }

  /** Has a worker go on in a new thread. The node halts if the system gives it none. */
  void replace(Thread stuck) {
    runOrHalt(
        () -> {
          EventLoop loop =
              loops().stream().filter(it -> it.inEventLoop(stuck)).findAny().orElseThrow();
          ((PacedLoop) loop).replaceThread(stuck);
        });
  }

  PeerChannels channels() {
    return new PeerChannels(loops().getFirst(), control, bulk);
  }

  /** As with {@link #asLoop}, a task's failure halts the node. */
  private final class Worker implements WorkerLoop {
    private final PacedLoop loop;
    private final ProcessorWaits waits;

    Worker(PacedLoop loop, ProcessorWaits waits) {
      this.loop = loop;
      this.waits = waits;
    }

    @Override
    public void execute(Runnable task) {
      loop.execute(() -> runOrHalt(task));
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      loop.schedule(() -> runOrHalt(task), delayNanos, TimeUnit.NANOSECONDS);
    }

    @Override
    public boolean isCurrent() {
      return loop.inEventLoop();
    }

    @Override
    public void atEndOfTurn(Runnable task) {
      loop.atEndOfTurn(() -> runOrHalt(task));
    }

    @Override
    public void laterInTurn(Runnable task) {
      loop.laterInTurn(() -> runOrHalt(task));
    }

    @Override
    public void nudge() {
      loop.nudge();
    }

    @Override
    public void setInterval(long nanos) {
      loop.setInterval(nanos);
    }

    @Override
    public long busyNanos() {
      return loop.busyNanos();
    }

    @Override
    public long queuedNanos() {
      return waits.totalNanos();
    }

    @Override
    public long processorWaitNanos() {
      return waits.meanNanos();
    }
  }
}
