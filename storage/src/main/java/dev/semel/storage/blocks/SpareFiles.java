package dev.semel.storage.blocks;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.semel.storage.blockfile.BlockFile;
import dev.semel.storage.blockfile.BlockFolder;
import dev.semel.storage.blockfile.IndexedFile;
import java.util.ArrayDeque;
import java.util.List;

/**
 * Keeps the sealed files of an install that was not committed for a while, so that the group's next
 * install need not fetch them again. Thread-safe.
 */
final class SpareFiles {
  private static final long KEPT_NANOS = SECONDS.toNanos(30);

  private record Spares(int group, List<IndexedFile> files, long sinceNanos) {
    List<BlockFile> held() {
      return files.stream().map(IndexedFile::file).toList();
    }
  }

  private final BlockFolder folder;
  private final ArrayDeque<Spares> kept = new ArrayDeque<>();
  private long nowNanos;

  SpareFiles(BlockFolder folder) {
    this.folder = folder;
  }

  /** The caller must hold the files during the call. */
  synchronized void add(int group, List<IndexedFile> files) {
    Spares spares = new Spares(group, files, nowNanos);
    folder.hold(spares.held());
    kept.add(spares);
  }

  /** A group's spare files, which the caller then holds. A file may come more than once. */
  synchronized List<IndexedFile> hold(int group) {
    List<Spares> found = kept.stream().filter(spares -> spares.group == group).toList();
    found.forEach(spares -> folder.hold(spares.held()));
    return found.stream().flatMap(spares -> spares.files.stream()).toList();
  }

  synchronized void tick(long nanos) {
    nowNanos = nanos;
    while (!kept.isEmpty() && nanos - kept.element().sinceNanos >= KEPT_NANOS) {
      folder.release(kept.remove().held());
    }
  }
}
