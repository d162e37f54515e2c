package dev.semel.lab.faults;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.semel.backup.store.ObjectStore;
import dev.semel.host.port.Network;
import dev.semel.lab.record.WallClock;
import dev.semel.primary.port.Sender;
import dev.semel.server.Halt;
import dev.semel.server.Ports;
import dev.semel.storage.Disk;
import dev.semel.storage.StateStore;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A node's ports, wrapped to inject the faults that its {@link FaultFiles} name. */
public final class FaultInjector implements Ports {
  /** The exit code of a node that has lost its power. */
  public static final int POWER_CUT = 71;

  private static final long POLL_NANOS = MILLISECONDS.toNanos(20);

  private final FaultFiles faultFiles;
  private final long leastSyncNanos;
  private final Map<FaultCounts, Long> counts = new ConcurrentHashMap<>();
  private final Queue<SlowSyncs.Sync> slowSyncs = new ConcurrentLinkedQueue<>();
  private @Nullable Map<FaultCounts, Long> reported;
  private volatile Faults faults;
  private volatile @Nullable FaultyDisk disk;

  private FaultInjector(FaultFiles faultFiles, Duration leastSync) throws IOException {
    this.faultFiles = faultFiles;
    this.leastSyncNanos = leastSync.toNanos();
    this.faults = faultFiles.faults();
  }

  /** Every sync of the log is real, and takes at least {@code leastSync}. */
  public static FaultInjector start(FaultFiles faultFiles, Duration leastSync) throws IOException {
    FaultInjector injector = new FaultInjector(faultFiles, leastSync);
    faultFiles.report(List.of());
    Thread.ofPlatform().name("fault-injector").daemon().start(injector::follow);
    return injector;
  }

  @Override
  public Disk disk(Disk real) {
    FaultyDisk faulty = new FaultyDisk(real, this);
    disk = faulty;
    return faulty;
  }

  @Override
  public StateStore store(StateStore real) {
    return new FaultyStore(real, this);
  }

  @Override
  public ObjectStore archive(ObjectStore real) {
    return new FaultyArchive(real, this);
  }

  @Override
  public Network network(Network real) {
    return new Network() {
      @Override
      public long queuedBytes(int node) {
        return real.queuedBytes(node);
      }

      @Override
      public long retransmissions(int node) {
        return real.retransmissions(node);
      }

      @Override
      public void send(int node, int track, byte[] frame, int length) {
        if (faults.muteTo.contains(node)) {
          count(FaultCounts.DROPPED_FRAMES, 1);
        } else {
          real.send(node, track, frame, length);
        }
      }
    };
  }

  @Override
  public Sender sender(Sender real, ScheduledExecutorService loop) {
    return new FaultySender(real, loop, this);
  }

  @Override
  public boolean reaches(String destination, boolean really) {
    return really && !faults.cutOffFrom.contains(destination);
  }

  @Override
  public long wallMillis() {
    long ahead = faults.wallClockAheadMillis;
    if (ahead != 0) {
      count(FaultCounts.WRONG_CLOCK_READINGS, 1);
    }
    return System.currentTimeMillis() + ahead;
  }

  Faults faults() {
    return faults;
  }

  void count(FaultCounts kind, long amount) {
    counts.merge(kind, amount, Long::sum);
  }

  /** Blocks until a sync that began at this time may end, and gives its nanoseconds. */
  long awaitSync(long beganNanos) {
    if (faults.syncMillis > 0) {
      count(FaultCounts.SLOW_SYNCS, 1);
    }
    while (true) {
      long takesNanos = Math.max(leastSyncNanos, MILLISECONDS.toNanos(faults.syncMillis));
      long tookNanos = System.nanoTime() - beganNanos;
      if (tookNanos >= takesNanos) {
        return tookNanos;
      }
      LockSupport.parkNanos(Math.min(takesNanos - tookNanos, POLL_NANOS));
    }
  }

  /** The same for a sync of the log, which is reported if it was slow, whatever the cause. */
  void awaitLogSync(long beganNanos) {
    long tookNanos = awaitSync(beganNanos);
    if (tookNanos >= leastSyncNanos + MILLISECONDS.toNanos(SlowSyncs.EXCESS_MILLIS)) {
      slowSyncs.add(new SlowSyncs.Sync(WallClock.micros(), tookNanos / 1000));
    }
  }

  /** Fails a write if the disk is full. The node will halt, so the counts are reported first. */
  void checkSpace() throws IOException {
    if (faults.freeBytes == 0) {
      count(FaultCounts.FAILED_WRITES, 1);
      report();
      throw new IOException("No space left on device");
    }
  }

  private synchronized void report() throws IOException {
    Map<FaultCounts, Long> now = new HashMap<>(counts);
    if (!now.equals(reported)) {
      faultFiles.report(now);
      reported = now;
    }
    if (!slowSyncs.isEmpty()) {
      faultFiles.report(Stream.generate(slowSyncs::poll).takeWhile(Objects::nonNull).toList());
    }
  }

  private void follow() {
    Knobs knobs = new Knobs();
    try {
      while (true) {
        counts.put(FaultCounts.CHANGES_SEEN, faults.changes);
        report();
        LockSupport.parkNanos(POLL_NANOS);
        faults = faultFiles.faults();
        knobs.set(faults.knobs);
        long untilCutNanos =
            MILLISECONDS.toNanos(faults.powerCutAtMillis - System.currentTimeMillis());
        if (faults.powerCutAtMillis != 0 && untilCutNanos < 2 * POLL_NANOS) {
          LockSupport.parkNanos(untilCutNanos);
          cutPower();
        }
      }
    } catch (IOException broken) {
      System.err.println("cannot read or write the fault files: " + broken);
      Halt.with(1);
    }
  }

  private void cutPower() throws IOException {
    FaultyDisk current = disk;
    count(FaultCounts.DISCARDED_BYTES, current == null ? 0 : current.cutPower());
    report();
    Runtime.getRuntime().halt(POWER_CUT);
  }
}
