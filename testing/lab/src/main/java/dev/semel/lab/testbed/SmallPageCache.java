package dev.semel.lab.testbed;

import dev.semel.storage.PageCache;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Gives nodes more data than memory. Each second it drops all but their most recently written files
 * from the page cache. That is harsher than a small memory, which would keep what is often read.
 */
final class SmallPageCache implements AutoCloseable {
  private record Written(Path path, long millis, long bytes) {}

  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("page-cache").daemon().factory());

  void limit(Path data, long bytes) {
    Path store = data.resolve("current").resolve("store");
    var _ = timer.scheduleWithFixedDelay(() -> dropBeyond(store, bytes), 1, 1, TimeUnit.SECONDS);
  }

  @Override
  public void close() {
    timer.close();
  }

  private static void dropBeyond(Path store, long bytes) {
    long kept = 0;
    for (Written file : newestFirst(store)) {
      kept += file.bytes;
      if (kept > bytes) {
        PageCache.drop(file.path);
      }
    }
  }

  private static List<Written> newestFirst(Path store) {
    try (Stream<Path> paths = Files.walk(store)) {
      return paths
          .map(Path::toFile)
          .filter(File::isFile)
          .map(it -> new Written(it.toPath(), it.lastModified(), it.length()))
          .sorted(Comparator.comparingLong(Written::millis).reversed())
          .toList();
    } catch (IOException | UncheckedIOException changedMeanwhile) {
      return List.of();
    }
  }
}
