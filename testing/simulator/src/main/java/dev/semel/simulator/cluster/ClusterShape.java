package dev.semel.simulator.cluster;

import static dev.semel.simulator.world.World.MILLI;

import dev.semel.engine.Engine;
import dev.semel.host.port.HostSettings;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.Limits;
import dev.semel.simulator.history.Provider;
import dev.semel.simulator.service.FakeServices;
import dev.semel.simulator.world.Prng;
import dev.semel.storage.blocks.BlockStore;
import dev.semel.storage.wal.SharedLog;
import dev.semel.vsr.port.ReplicaSettings;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * A seed's cluster. Every size is tiny, so that a few hundred commands fill segments, outrun
 * windows, spill effects, need snapshots and expire.
 *
 * @param moveGapNanos the longest time between two moves of a node's groups between its loops. With
 *     0, only the host moves them, and every node has exactly {@code loops} loops.
 * @param missChance how often a row is not in memory
 * @param groupSize the members of each group at first. Faults keep within what so many can bear.
 */
public record ClusterShape(
    int nodes,
    int groups,
    int loops,
    long moveGapNanos,
    long networkNanos,
    long syncNanos,
    double missChance,
    HostSettings host,
    BlockStore.Settings store,
    Limits limits,
    List<Destination> destinations,
    int groupSize) {

  /** With as many members a group as `semel init` gives. */
  public ClusterShape(
      int nodes,
      int groups,
      int loops,
      long moveGapNanos,
      long networkNanos,
      long syncNanos,
      double missChance,
      HostSettings host,
      BlockStore.Settings store,
      Limits limits,
      List<Destination> destinations) {
    this(
        nodes,
        groups,
        loops,
        moveGapNanos,
        networkNanos,
        syncNanos,
        missChance,
        host,
        store,
        limits,
        destinations,
        Math.min(5, nodes));
  }

  public static ClusterShape draw(Prng prng) {
    return new ClusterShape(
        prng.oneOf(3, 5, 5, 5, 5, 5, 6, 6, 6, 7, 8),
        prng.oneOf(1, 1, 1, 2, 2, 3),
        prng.oneOf(1, 2, 2, 3),
        prng.millis(20, 2000),
        prng.millis(0.05, 5),
        prng.millis(0.2, 30),
        prng.oneOf(0.0, 0.05, 0.5, 1.0),
        drawHost(prng),
        drawStore(prng),
        drawLimits(prng),
        Stream.of(Provider.values())
            .filter(provider -> provider == Provider.PAYMENT || prng.chance(0.6))
            .map(provider -> drawDestination(provider, prng))
            .toList());
  }

  /** The same with limits that calls seldom meet, so that more of them begin as slots. */
  public ClusterShape withAmpleLimits() {
    return new ClusterShape(
        nodes,
        groups,
        loops,
        moveGapNanos,
        networkNanos,
        syncNanos,
        missChance,
        host,
        store,
        Limits.DEFAULT.withIdempotencyRetention(limits.idempotencyRetention()),
        destinations.stream()
            .map(it -> it.withConcurrency(1000).withCallsPerSecond(Destination.UNLIMITED))
            .toList());
  }

  /** At least five nodes, whose groups begin with three members. */
  public ClusterShape foundedSmall() {
    return new ClusterShape(
        Math.max(5, nodes),
        groups,
        loops,
        moveGapNanos,
        networkNanos,
        syncNanos,
        missChance,
        host,
        store,
        limits,
        destinations,
        3);
  }

  public List<Provider> providers() {
    return destinations.stream().map(destination -> Provider.named(destination.name())).toList();
  }

  private static HostSettings drawHost(Prng prng) {
    return new HostSettings(
        new ReplicaSettings(
            prng.millis(400, 1000), (int) prng.scaled(400, 100_000), prng.millis(4_000, 30_000)),
        new SharedLog.Sizes(LogImage.BLOCK_BYTES, 1024, 8192, (int) prng.scaled(256, 8192)),
        prng.between(150, 400) * MILLI,
        prng.millis(100, 3000),
        prng.scaled(8_000, 200_000),
        prng.oneOf(0L, 0L, 10_000L, 1_000_000L),
        1 << 20,
        (int) prng.scaled(500, 20_000),
        prng.scaled(200_000, 100_000_000),
        Engine.FEATURE_LEVEL);
  }

  private static BlockStore.Settings drawStore(Prng prng) {
    return new BlockStore.Settings(
        (int) prng.scaled(300, 30_000),
        prng.oneOf(0L, 2_000L, 1_000_000L),
        prng.oneOf(0L, 1_000_000L),
        prng.millis(1_000, 20_000));
  }

  private static Limits drawLimits(Prng prng) {
    Limits usual = Limits.DEFAULT;
    Duration retention = Duration.ofSeconds(prng.oneOf(1, 2, 4, 3600));
    int waitingRequests = (int) prng.scaled(16, 2000);
    long uncommittedBytes = prng.scaled(2_000, 1_000_000);
    int window = (int) prng.scaled(2, 100);
    long cacheBytes = prng.oneOf(0L, 20_000L, 4_000_000L);
    // In a third of the runs the bytes run out before the window does.
    long memoryBytes = window % 3 == 0 ? 8_000L * window : usual.memoryBytes();
    return new Limits(
        retention,
        waitingRequests,
        uncommittedBytes,
        window,
        memoryBytes,
        cacheBytes,
        // In half of the runs there are only 16 or 512 hashes, so that many keys share one.
        prng.oneOf(-1L, -1L, 3L << 62 | 3, 7L << 61 | 63),
        usual.timerQuota(),
        usual.stableNames());
  }

  private static Destination drawDestination(Provider provider, Prng prng) {
    return FakeServices.declare(provider)
        .withConcurrency((int) prng.scaled(2, 100))
        .withCallsPerSecond(prng.chance(0.2) ? prng.between(30, 300) : Destination.UNLIMITED)
        .withBacklogQuota(prng.scaled(20, 2000));
  }
}
