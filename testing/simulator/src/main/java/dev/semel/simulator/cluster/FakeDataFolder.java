package dev.semel.simulator.cluster;

import dev.semel.server.map.ClusterMap;
import dev.semel.simulator.world.FakeFolder;
import dev.semel.simulator.world.FakeStore;
import dev.semel.simulator.world.World;
import org.jspecify.annotations.Nullable;

/** All that a machine keeps between processes. */
public record FakeDataFolder(FakeFolder log, FakeStore store, @Nullable ClusterMap map) {
  public FakeDataFolder copy() {
    return new FakeDataFolder(log.copy(), store.copy(), map);
  }

  /** A backup for a machine of another run. */
  public FakeDataFolder copyFor(Machine other) {
    World world = other.cluster.world;
    return new FakeDataFolder(
        log.copyTo(world, other.drive()), store.copyTo(world, other.drive()), map);
  }

  public FakeDataFolder withStore(FakeStore other) {
    return new FakeDataFolder(log, other, map);
  }

  FakeDataFolder withMap(@Nullable ClusterMap other) {
    return new FakeDataFolder(log, store, other);
  }
}
