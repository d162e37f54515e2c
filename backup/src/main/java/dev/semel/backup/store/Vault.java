package dev.semel.backup.store;

import dev.semel.base.ByteReader;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A store whose objects are encrypted, and checked whenever they are read. Thread-safe. */
public final class Vault {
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
