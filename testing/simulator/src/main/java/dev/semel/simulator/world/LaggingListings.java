package dev.semel.simulator.world;

import dev.semel.backup.store.MemoryStore;
import dev.semel.backup.store.ObjectStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Lists each new object some time after it can be read, and not in the order of the writes. */
final class LaggingListings {
  private final World world;
  private final Map<String, Long> listedFromNanos = new HashMap<>();
  private long mostNanos;

  LaggingListings(World world) {
    this.world = world;
  }

  /** It applies to the objects that are stored from now on. */
  void lagByUpTo(long nanos) {
    mostNanos = nanos;
  }

  ObjectStore of(MemoryStore store) {
    return new ObjectStore() {
      @Override
      public boolean putIfAbsent(String name, byte[] contents) {
        boolean isStored = store.putIfAbsent(name, contents);
        if (isStored && mostNanos > 0) {
          long lag = Math.floorMod(name.hashCode() * 0x9E3779B97F4A7C15L, mostNanos);
          listedFromNanos.put(name, world.now() + lag);
        }
        return isStored;
      }

      @Override
      public byte @Nullable [] get(String name) {
        return store.get(name);
      }

      @Override
      public List<String> list(String folder) {
        listedFromNanos.values().removeIf(from -> from <= world.now());
        return store.list(folder, name -> !listedFromNanos.containsKey(name));
      }

      @Override
      public void delete(String name) {
        store.delete(name);
      }
    };
  }
}
