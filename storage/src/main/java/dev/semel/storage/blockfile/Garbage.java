package dev.semel.storage.blockfile;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.semel.storage.Disk;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Space that no checkpoint needs: whole files, and the stale tails of others. It is kept for a
 * while to be written over, because a disk that frees blocks and allocates new ones holds up the
 * log's syncs. See journal/recycled-files.md. Thread-safe.
 */
final class Garbage {
  /** A file waits this long to be recycled, and its stale tail as long again to be written over. */
  private static final long KEPT_NANOS = SECONDS.toNanos(30);

  /** A file is not worth keeping if a full one is this many times as large. */
  private static final int SMALL = 64;

  /**
   * Nothing is kept unless the disk has room for this many full files, and as much garbage again.
   */
  private static final long AMPLE_FILES = 256;

  private final Disk disk;
  private final int fileBytes;

  // Each with the time since which it waits, oldest first.
  private final Map<FileUsage, Long> files = new LinkedHashMap<>();
  private final Map<FileUsage, Long> tails = new LinkedHashMap<>();

  /**
   * Counts from the first call of {@link #free}, since garbage may come before any time is known.
   */
  private long nowNanos;

  private @Nullable Long firstNanos;

  Garbage(Disk disk, int fileBytes) {
    this.disk = disk;
    this.fileBytes = fileBytes;
  }

  /** No crash may bring back a checkpoint that lists one of these. */
  synchronized void addFiles(List<FileUsage> unlisted) {
    unlisted.forEach(file -> files.put(file, nowNanos));
  }

  /**
   * A tail keeps its first time, or a file that is recycled often could keep old bytes for ever.
   */
  synchronized void addTailOf(FileUsage file) {
    tails.putIfAbsent(file, nowNanos);
  }

  /** Takes the oldest file that is no longer than this, if there is one. */
  @Nullable FileUsage takeFile(long mostBytes) {
    return take(files, (file, _) -> file.bytes() <= mostBytes && !isSmall(file));
  }

  /** Frees what has waited long enough, up to about this much. One thread at a time may call. */
  void free(long nanos, long mostBytes) throws IOException {
    long bytes = measure(nanos);
    long keptNanos =
        bytes == 0 || disk.freeBytes() - bytes < AMPLE_FILES * fileBytes ? 0 : KEPT_NANOS;
    for (long freed = 0; freed < mostBytes; ) {
      FileUsage tail = take(tails, (_, waited) -> waited >= keptNanos);
      FileUsage file = take(files, (it, waited) -> waited >= keptNanos || isSmall(it));
      if (tail == null && file == null) {
        return;
      }
      freed += (tail == null ? 0 : tail.cutStaleTail()) + (file == null ? 0 : file.delete());
    }
  }

  /** For a boot, before anything is written. */
  synchronized void freeAll() throws IOException {
    for (FileUsage file : files.keySet()) {
      file.delete();
    }
    for (FileUsage file : tails.keySet()) {
      file.cutStaleTail();
    }
    files.clear();
    tails.clear();
  }

  private boolean isSmall(FileUsage file) {
    return file.bytes() <= fileBytes / SMALL;
  }

  private synchronized long measure(long nanos) {
    if (firstNanos == null) {
      firstNanos = nanos;
    }
    nowNanos = nanos - firstNanos;
    return files.keySet().stream().mapToLong(FileUsage::bytes).sum()
        + tails.keySet().stream().mapToLong(FileUsage::staleBytes).sum();
  }

  private synchronized @Nullable FileUsage take(
      Map<FileUsage, Long> from, BiPredicate<FileUsage, Long> fitsAfterWaiting) {
    for (Map.Entry<FileUsage, Long> each : from.entrySet()) {
      FileUsage file = each.getKey();
      if (fitsAfterWaiting.test(file, nowNanos - each.getValue())) {
        from.remove(file);
        return file;
      }
    }
    return null;
  }
}
