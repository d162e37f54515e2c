package dev.semel.simulator.cluster;

import static dev.semel.simulator.world.World.MILLI;

import dev.semel.engine.port.Destination;
import dev.semel.engine.port.Limits;
import dev.semel.host.HostSettings;
import dev.semel.simulator.history.Provider;
import dev.semel.simulator.service.Services;
import dev.semel.simulator.world.Dice;
import dev.semel.storage.log.SharedLog;
import dev.semel.vsr.ReplicaSettings;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * A seed's cluster. Every size is tiny, so that a few hundred commands fill segments, outrun
 * windows, spill effects, need snapshots and expire.
 *
 * @param missChance how often a row is not in memory
 */
public record Shape(
    int nodes,
    int groups,
    int loops,
    long networkNanos,
    long syncNanos,
    double missChance,
    HostSettings host,
    Limits limits,
    List<Destination> destinations) {

  public static Shape draw(Dice dice) {
    return new Shape(
        dice.oneOf(3, 5, 5, 5, 5, 5, 6, 6, 6, 7, 8),
        dice.oneOf(1, 1, 1, 2, 2, 3),
        dice.oneOf(1, 1, 2),
        dice.millis(0.05, 5),
        dice.millis(0.2, 30),
        dice.oneOf(0.0, 0.05, 0.5, 1.0),
        drawHost(dice),
        drawLimits(dice),
        Stream.of(Provider.values())
            .filter(provider -> provider == Provider.PAYMENT || dice.chance(0.6))
            .map(provider -> drawDestination(provider, dice))
            .toList());
  }

  public int groupSize() {
    return Math.min(5, nodes);
  }

  public List<Provider> providers() {
    return destinations.stream().map(destination -> Provider.named(destination.name())).toList();
  }

  private static HostSettings drawHost(Dice dice) {
    return new HostSettings(
        new ReplicaSettings(
            dice.millis(400, 1000), (int) dice.scaled(400, 100_000), dice.millis(4_000, 30_000)),
        new SharedLog.Sizes(LogImage.BLOCK_BYTES, 1024, 8192, (int) dice.scaled(256, 8192)),
        dice.millis(0.1, 20),
        dice.between(150, 400) * MILLI,
        dice.millis(100, 3000),
        dice.scaled(8_000, 200_000),
        dice.oneOf(0L, 0L, 10_000L, 1_000_000L),
        1 << 20,
        (int) dice.scaled(500, 20_000),
        dice.scaled(200_000, 100_000_000),
        10);
  }

  private static Limits drawLimits(Dice dice) {
    Limits usual = Limits.DEFAULT;
    Duration retention = Duration.ofSeconds(dice.oneOf(1, 2, 4, 3600));
    int waitingRequests = (int) dice.scaled(16, 2000);
    long uncommittedBytes = dice.scaled(2_000, 1_000_000);
    int window = (int) dice.scaled(2, 100);
    long cachedBytes = dice.oneOf(0L, 500L, 100_000L);
    return new Limits(
        retention,
        usual.bodyBytes(),
        usual.decisionBytes(),
        usual.effectsPerHandler(),
        waitingRequests,
        uncommittedBytes,
        window,
        cachedBytes,
        96 * cachedBytes);
  }

  private static Destination drawDestination(Provider provider, Dice dice) {
    return Services.declare(provider)
        .withConcurrency((int) dice.scaled(2, 100))
        .withCallsPerSecond(dice.chance(0.2) ? dice.between(30, 300) : Destination.UNLIMITED)
        .withBacklogQuota(dice.scaled(20, 2000));
  }
}
