package dev.semel.storage.rocks;

import dev.semel.storage.Folders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;

/**
 * Loads RocksDB's native code. Left to itself, RocksDB unpacks 16 MB to a temporary file that only
 * an orderly exit of the JVM deletes, and a node never has one.
 */
final class NativeLibrary {
  private static boolean loaded;

  private NativeLibrary() {}

  static synchronized void load() {
    if (loaded) {
      return;
    }
    try {
      Path folder = Files.createTempDirectory("semel-rocksdb");
      try {
        NativeLibraryLoader.getInstance().loadLibrary(folder.toString());
        RocksDB.loadLibrary();
        loaded = true;
      } catch (UnsatisfiedLinkError refusal) {
        throw new IOException(
            "native code cannot be loaded from the temporary folder %s (%s). If that is mounted noexec, name another with SEMEL_JAVA_OPTS=-Djava.io.tmpdir=DIR"
                .formatted(folder.getParent(), refusal.getMessage()),
            refusal);
      } finally {
        Folders.delete(folder);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
