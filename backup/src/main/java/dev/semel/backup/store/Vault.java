package dev.semel.backup.store;

import dev.semel.base.ByteReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A store whose objects are encrypted, and checked whenever they are read. Thread-safe. */
public final class Vault {
  /** Requests about one group. */
  public interface GroupWork<T> {
    T on(int group) throws IOException;
  }

  private final ObjectStore store;
  private final ArchiveKey key;

  public Vault(ObjectStore store, ArchiveKey key) {
    this.store = store;
    this.key = key;
  }

  /**
   * Returns whether the name now holds these contents, and false if it holds others. A call that
   * failed can therefore be repeated.
   */
  public boolean put(String name, byte[] contents) throws IOException {
    return store.putIfAbsent(name, key.encrypt(name, contents))
        || Arrays.equals(get(name), contents);
  }

  /** Null if there is no such object. */
  public byte @Nullable [] find(String name) throws IOException {
    byte[] stored = store.get(name);
    return stored == null ? null : key.decrypt(name, stored);
  }

  /** Whether the object is there, and no key or release could read it. */
  public boolean isDamaged(String name) throws IOException {
    byte[] stored = store.get(name);
    return stored != null && ArchiveKey.damageOf(stored) != null;
  }

  public boolean has(String name) throws IOException {
    return store.has(name);
  }

  /** An object that must exist. */
  public byte[] get(String name) throws IOException {
    byte[] contents = find(name);
    if (contents == null) {
      throw BadArchive.object(name, "is missing");
    }
    return contents;
  }

  /** Decodes an object that must exist. */
  public <T> T read(String name, Function<ByteReader, T> decoder) throws IOException {
    try {
      return decoder.apply(new ByteReader(get(name)));
    } catch (ByteReader.Malformed e) {
      throw BadArchive.object(name, "is malformed: " + e.getMessage());
    }
  }

  /** The result for each of so many groups, in order. A distant store is asked side by side. */
  public <T> List<T> forEachGroup(int groups, GroupWork<T> work) throws IOException {
    Function<Integer, T> unchecked =
        group -> {
          try {
            return work.on(group);
          } catch (IOException failure) {
            throw new UncheckedIOException(failure);
          }
        };
    int atOnce = store.requestsAtOnce();
    Stream<Integer> all = IntStream.range(0, groups).boxed();
    try {
      return (atOnce == 1
              ? all.map(unchecked)
              : all.gather(Gatherers.mapConcurrent(atOnce, unchecked)))
          .toList();
    } catch (UncheckedIOException failure) {
      throw failure.getCause();
    }
  }

  /** Another store, under the same key. */
  public Vault on(ObjectStore other) {
    return new Vault(other, key);
  }

  /** See {@link ObjectStore#list}. */
  public List<String> list(String folder) throws IOException {
    return store.list(folder);
  }

  /** See {@link ObjectStore#origin}. */
  public String origin(String name) throws IOException {
    return store.origin(name);
  }

  /** See {@link ObjectStore#lastingSign}. */
  public String lastingSign(String name) throws IOException {
    return store.lastingSign(name);
  }

  public void makeLastingSign() throws IOException {
    store.makeLastingSign();
  }

  public void delete(String name) throws IOException {
    store.delete(name);
  }

  public void deleteAll(String folder, List<String> names) throws IOException {
    store.deleteAll(folder, names);
  }

  /** See {@link ArchiveKey#digest}. */
  public String digest(byte[] contents) {
    return key.digest(contents);
  }
}
