package dev.semel.lab.report;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.semel.lab.audit.RecordSource;
import dev.semel.lab.faults.SlowSyncs;
import dev.semel.lab.record.RecordServer;
import dev.semel.lab.record.RunDescription;
import dev.semel.lab.record.WallClock;
import dev.semel.server.admin.ClusterAdmin;
import dev.semel.server.admin.NodeStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Asks every process, once a second, what it has used of its machine. The audit uses none of it.
 */
public final class Gauges implements AutoCloseable {
  /**
   * The use of the machines. Rates cover the time after the warm-up; peaks are of any one node.
   *
   * @param cores by process
   * @param threadCores of all nodes together; empty unless they run on this machine
   * @param replicas of a group
   * @param handOvers planned changes of primary, from just before the measured time to just after
   */
  record Use(
      Map<String, Double> cores,
      double nodeCores,
      double labCores,
      Map<ThreadKind, Double> threadCores,
      double peerBytesPerSecond,
      int replicas,
      long handOvers,
      long maxRssBytes,
      long maxLogBytes,
      long maxDiskBytes) {}

  /** A counter that starts again from zero with its process. */
  private final class Meter {
    private long last;
    private long lastMicros;
    private double measured;
    private long touchingMeasured;

    void read(long value) {
      long now = WallClock.micros();
      long rise = value >= last ? value - last : value;
      long overlap = Math.min(now, toMicros) - Math.max(lastMicros, fromMicros);
      if (overlap > 0 && lastMicros != 0) {
        measured += (double) rise * overlap / (now - lastMicros);
        touchingMeasured += rise;
      }
      last = value;
      lastMicros = now;
    }

    double perSecond() {
      return measured * 1e6 / Math.max(1, toMicros - fromMicros);
    }
  }

  private final long startMicros;
  private final long warmMicros;

  /** An audit that starts after the warm-up has only the rest of the run to go by. */
  private final long fromMicros;

  private volatile long toMicros;
  private final ScheduledExecutorService timer = Executors.newScheduledThreadPool(4);
  private final Strain strain;
  private final Map<String, Meter> labCpu = new TreeMap<>();
  private final Map<Integer, Meter> nodeCpu = new TreeMap<>();
  private final Map<ThreadKind, Meter> threadCpu = new EnumMap<>(ThreadKind.class);
  private final Map<Integer, Meter> peerBytes = new TreeMap<>();
  private final Map<Integer, Meter> handOvers = new TreeMap<>();
  private int replicas;
  private long maxRssBytes;
  private long maxLogBytes;
  private long maxDiskBytes;

  /** Starts asking. Without an {@code operator}, the nodes' figures stay zero. */
  public Gauges(RunDescription run, @Nullable ClusterAdmin operator, List<RecordSource> sources)
      throws IOException {
    startMicros = run.startMicros();
    strain = new Strain(startMicros);
    warmMicros = run.startMicros() + SECONDS.toMicros(run.warmUpSeconds());
    fromMicros = Math.max(warmMicros, WallClock.micros());
    endAfter(run.durationSeconds());
    Map<String, RecordSource> named = new TreeMap<>();
    for (RecordSource source : sources) {
      String stream = source.streams().stream().findFirst().orElse(RunDescription.HISTORY_PREFIX);
      String role =
          stream.startsWith(RunDescription.HISTORY_PREFIX) ? "load" : stream.split("-", 2)[0];
      named.put(named.containsKey(role) ? role + " " + source : role, source);
    }
    timer.scheduleAtFixedRate(() -> readLab(named), 0, 1, SECONDS);
    if (operator != null) {
      asEachSecondEnds(() -> readNodes(operator));
    }
  }

  /** Also measures this machine, whose nodes have these process IDs and data in this folder. */
  public void watchMachine(Supplier<LongStream> processIds, Path folder) {
    strain.watch(new SlowSyncs(folder));
    asEachSecondEnds(() -> strain.readSteal(Path.of("/proc/stat"), WallClock.micros()));
    ThreadTimes times = new ThreadTimes(Path.of("/proc"), processIds);
    timer.scheduleAtFixedRate(
        () -> times.read().forEach((kind, micros) -> read(threadCpu, kind, micros)), 0, 1, SECONDS);
  }

  /** Sets the length of the measured time, before it has passed. */
  public void endAfter(int durationSeconds) {
    toMicros = warmMicros + SECONDS.toMicros(durationSeconds);
  }

  Report.Strain strainIn(int second) {
    return strain.in(second);
  }

  Optional<String> shortOfRoom() {
    return strain.shortOfRoom();
  }

  synchronized Use use() {
    Map<String, Double> cores = new TreeMap<>();
    labCpu.forEach((name, meter) -> cores.put(name, meter.perSecond() / 1e6));
    nodeCpu.forEach((id, meter) -> cores.put("node " + id, meter.perSecond() / 1e6));
    Map<ThreadKind, Double> threadCores = new EnumMap<>(ThreadKind.class);
    threadCpu.forEach((kind, meter) -> threadCores.put(kind, meter.perSecond() / 1e6));
    return new Use(
        cores,
        nodeCpu.values().stream().mapToDouble(Meter::perSecond).sum() / 1e6,
        labCpu.values().stream().mapToDouble(Meter::perSecond).sum() / 1e6,
        threadCores,
        peerBytes.values().stream().mapToDouble(Meter::perSecond).sum(),
        replicas,
        handOvers.values().stream().mapToLong(meter -> meter.touchingMeasured).sum(),
        maxRssBytes,
        maxLogBytes,
        maxDiskBytes);
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }

  private void asEachSecondEnds(Runnable reading) {
    long delayMicros = Math.floorMod(startMicros - WallClock.micros(), 1_000_000);
    timer.scheduleAtFixedRate(reading, delayMicros, 1_000_000, MICROSECONDS);
  }

  private void readLab(Map<String, RecordSource> sources) {
    read(labCpu, "audit", RecordServer.cpuMicros());
    sources.forEach(
        (name, source) -> {
          try {
            read(labCpu, name, Long.parseLong(source.text("/v1/cpu")));
          } catch (IOException down) {
            // The next reading covers the gap.
          }
        });
  }

  private void readNodes(ClusterAdmin operator) {
    long askedMicros = WallClock.micros();
    try {
      for (NodeStatus node : operator.clusterStatus().answers().values()) {
        read(node);
        strain.readTurnedAway(node.node(), node.counters().overloadRefusals(), askedMicros);
        if (node.condition().shortOfRoom()) {
          strain.readShortOfRoom(askedMicros);
        }
      }
    } catch (IOException allDown) {
      // The next reading covers the gap.
    }
  }

  private synchronized void read(NodeStatus node) {
    NodeStatus.Counters counters = node.counters();
    read(nodeCpu, node.node(), counters.cpuMicros());
    read(peerBytes, node.node(), counters.peerBytesSent());
    read(handOvers, node.node(), counters.handOvers());
    maxRssBytes = Math.max(maxRssBytes, counters.rssBytes());
    maxLogBytes = Math.max(maxLogBytes, counters.logBytes());
    maxDiskBytes = Math.max(maxDiskBytes, counters.diskBytes());
    node.groups().forEach(group -> replicas = Math.max(replicas, group.members().size()));
  }

  private synchronized <K> void read(Map<K, Meter> meters, K key, long value) {
    meters.computeIfAbsent(key, _ -> new Meter()).read(value);
  }
}
