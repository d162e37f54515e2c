package dev.semel.backup.store;

import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Objects on the heap, for the simulator and for tests. */
public final class MemoryStore implements ObjectStore {
  private final NavigableMap<String, byte[]> objects = new ConcurrentSkipListMap<>();

  /** The live contents, by name. */
  public NavigableMap<String, byte[]> objects() {
    return objects;
  }

  @Override
  public boolean putIfAbsent(String name, byte[] contents) {
    return objects.putIfAbsent(name, contents) == null;
  }

  @Override
  public byte @Nullable [] get(String name) {
    return objects.get(name);
  }

  @Override
  public List<String> list(String folder) {
    return list(folder, _ -> true);
  }

  /** A listing that knows only some of the objects. */
  public List<String> list(String folder, Predicate<String> isListed) {
    String prefix = folder + "/";
    return objects.subMap(prefix, prefix + Character.MAX_VALUE).keySet().stream()
        .filter(isListed)
        .map(name -> name.substring(prefix.length()).split("/", 2)[0])
        .distinct()
        .sorted()
        .toList();
  }

  @Override
  public void delete(String name) {
    objects.remove(name);
  }
}
