package dev.semel.storage.rocks;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/**
 * Checks every block of the store's files: at boot for as long as a restart can afford, and from
 * then on in the background. A backup reads no rows, so its copy could otherwise rot unseen until
 * the day that it is needed.
 */
final class Scrubber implements AutoCloseable {
  /** How long a boot checks for, and the pause between two passes. */
  record Pace(Duration atBoot, Duration betweenPasses) {
    static final Pace USUAL = new Pace(Duration.ofSeconds(3), Duration.ofHours(6));
  }

  private static final long BACKGROUND_BYTES_PER_MILLI = 32 << 10;

  private final Database database;
  private final ArrayDeque<LiveFileMetaData> unchecked = new ArrayDeque<>();
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("store-scrubber").daemon().factory());

  Scrubber(Database database) {
    this.database = database;
  }

  /** Checks files until all are done or the time is up. */
  void checkAtBoot(Duration time) throws RocksDBException {
    long deadlineNanos = System.nanoTime() + time.toNanos();
    unchecked.addAll(database.files());
    while (!unchecked.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
      check(unchecked.remove());
    }
  }

  /** Checks the rest, and then all of them again and again. */
  void start(Duration betweenPasses, Consumer<RuntimeException> onFailure) {
    thread.execute(
        () -> {
          try {
            checkForEver(betweenPasses);
          } catch (RocksDBException failure) {
            onFailure.accept(RocksFailures.translate(failure));
          } catch (InterruptedException closed) {
            Thread.currentThread().interrupt();
          }
        });
  }

  /** Waits for the file that is being checked. */
  @Override
  public void close() {
    thread.shutdownNow();
    thread.close();
  }

  private void checkForEver(Duration betweenPasses) throws RocksDBException, InterruptedException {
    while (true) {
      while (!unchecked.isEmpty()) {
        Thread.sleep(unchecked.element().size() / BACKGROUND_BYTES_PER_MILLI);
        check(unchecked.remove());
      }
      Thread.sleep(betweenPasses);
      unchecked.addAll(database.files());
    }
  }

  private void check(LiveFileMetaData file) throws RocksDBException {
    try (Options options = new Options();
        SstFileReader reader = new SstFileReader(options)) {
      reader.open(Path.of(file.path(), file.fileName()).toString());
      reader.verifyChecksum();
    } catch (RocksDBException failure) {
      // Since it was listed, the file may have been compacted away or have expired.
      if (database.files().stream().anyMatch(live -> live.fileName().equals(file.fileName()))) {
        throw failure;
      }
    }
  }
}
