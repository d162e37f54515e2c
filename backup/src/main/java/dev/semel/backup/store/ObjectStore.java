package dev.semel.backup.store;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Immutable objects, whose names are paths with slashes. Any thread may call, and every call may
 * block. A read sees every write that has returned. A write that throws may still take effect.
 */
public interface ObjectStore {
  /** Stores an object atomically and durably, or returns false because the name is taken. */
  boolean putIfAbsent(String name, byte[] contents) throws IOException;

  /** Null if there is no such object. */
  byte @Nullable [] get(String name) throws IOException;

  default boolean has(String name) throws IOException {
    return get(name) != null;
  }

  /**
   * The last parts of the names of the objects and folders directly in a folder, sorted. A folder
   * that is listed may be empty. Unlike a read, a listing may lag behind the writes, so a name that
   * it lacks proves nothing.
   */
  List<String> list(String folder) throws IOException;

  /** How many requests are worth making side by side, to hide the store's distance. */
  default int requestsAtOnce() {
    return 1;
  }

  /** Words that tell an object from a copy of it, as far as the store can. */
  default String origin(String name) throws IOException {
    return "";
  }

  /**
   * Words that no copy shares either, and that outlast whatever else changes an {@link #origin}.
   */
  default String lastingSign(String name) throws IOException {
    return origin(name);
  }

  /** Until this has been called, that sign may last no longer than the origin. */
  default void makeLastingSign() throws IOException {}

  /** Does nothing if there is no such object. */
  void delete(String name) throws IOException;

  /** Deletes these objects in any order, and whatever failed writes have left in the folder. */
  default void deleteAll(String folder, List<String> names) throws IOException {
    for (String name : names) {
      delete(name);
    }
  }
}
