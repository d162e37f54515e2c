package dev.semel.server.monitor;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.sun.management.OperatingSystemMXBean;
import dev.semel.host.port.Loop;
import io.netty.util.concurrent.EventExecutor;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.Future;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs what a node was doing when it fell silent: where a loop stuck, or whether the collector, the
 * node's own work or the machine held the whole process up. Its peers can log only the silence.
 */
public final class StallLog {
  private static final Logger LOG = LoggerFactory.getLogger(StallLog.class);
  private static final long PERIOD_NANOS = MILLISECONDS.toNanos(200);

  /** A handler that hangs is logged sooner, by its own watchdog. */
  private static final int STUCK_PERIODS = 8;

  private final OperatingSystemMXBean system =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

  /** A concurrent collector's cycles stop no thread. */
  private final List<GarbageCollectorMXBean> pauses =
      ManagementFactory.getGarbageCollectorMXBeans().stream()
          .filter(it -> !it.getName().contains("Cycles"))
          .toList();

  private final Loop own;
  private final List<Watched> loops;

  private static final class Watched {
    final EventExecutor loop;
    Future<?> ping;
    int periods;

    Watched(EventExecutor loop) {
      this.loop = loop;
      ping = loop.submit(() -> {});
    }

    void check() {
      if (++periods >= STUCK_PERIODS && ping.isDone()) {
        periods = 0;
        ping = loop.submit(() -> {});
      } else if (periods == STUCK_PERIODS) {
        Thread.getAllStackTraces().forEach(this::logIfOwn);
      }
    }

    private void logIfOwn(Thread thread, StackTraceElement[] stack) {
      if (loop.inEventLoop(thread)) {
        Throwable where = new Throwable("where it is");
        where.setStackTrace(stack);
        long millis = NANOSECONDS.toMillis(STUCK_PERIODS * PERIOD_NANOS);
        LOG.info("{} has kept a task waiting for {} ms", thread.getName(), millis, where);
      }
    }
  }

  /** {@code own} must have no other work. */
  public StallLog(Loop own, List<? extends EventExecutor> loops) {
    this.own = own;
    this.loops = loops.stream().map(Watched::new).toList();
  }

  public void watch() {
    long startNanos = System.nanoTime();
    long cpuNanos = system.getProcessCpuTime();
    long pausedMillis = pausedMillis();
    own.schedule(
        PERIOD_NANOS,
        () -> {
          long lateNanos = System.nanoTime() - startNanos - PERIOD_NANOS;
          if (lateNanos > PERIOD_NANOS) {
            LOG.info(
                "this process stood still for at least {} ms; the collector paused it for {} ms, and it got {} ms of processor time",
                NANOSECONDS.toMillis(lateNanos),
                pausedMillis() - pausedMillis,
                NANOSECONDS.toMillis(system.getProcessCpuTime() - cpuNanos));
          }
          loops.forEach(Watched::check);
          watch();
        });
  }

  private long pausedMillis() {
    return pauses.stream().mapToLong(GarbageCollectorMXBean::getCollectionTime).sum();
  }
}
