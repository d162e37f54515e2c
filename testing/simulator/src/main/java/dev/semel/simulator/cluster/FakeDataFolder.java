package dev.semel.simulator.cluster;

import dev.semel.simulator.world.FakeFolder;
import dev.semel.simulator.world.FakeStore;

/** All that a machine keeps between processes. */
public record FakeDataFolder(FakeFolder log, FakeStore store) {
  public FakeDataFolder copy() {
    return new FakeDataFolder(log.copy(), store.copy());
  }
}
