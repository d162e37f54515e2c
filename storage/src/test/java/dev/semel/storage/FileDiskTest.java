package dev.semel.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileDiskTest {
  private static final byte[] CONTENT = {1, 2, 3};

  @TempDir Path folder;

  @Test
  void aThreadThatIsInterruptedReadsAndStaysInterrupted() throws IOException {
    try (FileDisk disk = diskWithAFile()) {
      Thread.currentThread().interrupt();
      byte[] read = disk.read("file", 0, CONTENT.length);

      assertThat(Thread.interrupted()).isTrue();
      assertThat(read).isEqualTo(CONTENT);
    }
  }

  @Test
  void interruptsDuringReadsFailNone() throws Exception {
    try (FileDisk disk = diskWithAFile()) {
      AtomicBoolean done = new AtomicBoolean();
      FutureTask<?> reads =
          new FutureTask<>(
              () -> {
                while (!done.get()) {
                  assertThat(disk.read("file", 0, CONTENT.length)).isEqualTo(CONTENT);
                }
                return null;
              });
      Thread reader = Thread.ofPlatform().start(reads);
      for (int count = 0; count < 200; count++) {
        Thread.sleep(1);
        reader.interrupt();
      }
      done.set(true);
      reads.get();
    }
  }

  @Test
  void aLargeNewFileReadsAsZerosAroundWhatIsWritten() throws IOException {
    int size = 3 << 20;
    try (FileDisk disk = new FileDisk(folder)) {
      disk.create("file", size);
      disk.write("file", 5000, CONTENT, CONTENT.length);

      byte[] expected = new byte[size];
      System.arraycopy(CONTENT, 0, expected, 5000, CONTENT.length);
      assertThat(Files.readAllBytes(folder.resolve("file"))).isEqualTo(expected);
    }
  }

  @Test
  void onlyATricklesOwnTasksWaitAndTheirPiecesMakeTheSameFile() throws IOException {
    byte[] bytes = new byte[8 * Trickle.LEAST_PIECE_BYTES];
    new Random(1).nextBytes(bytes);
    AtomicLong now = new AtomicLong();
    Trickle trickle = new Trickle(now::get, now::addAndGet);
    trickle.limit(100L * Trickle.LEAST_PIECE_BYTES);
    try (FileDisk disk = new FileDisk(folder)) {
      disk.create("file", 0);
      disk.write("file", 0, bytes, 100);
      assertThat(now).hasValue(0);

      trickle.run(() -> assertDoesNotThrow(() -> disk.write("file", 100, bytes, bytes.length)));

      assertThat(Math.round(now.get() / 1e6)).isEqualTo(80);
      assertThat(disk.read("file", 100, bytes.length)).isEqualTo(bytes);
    }
  }

  private FileDisk diskWithAFile() throws IOException {
    Files.write(folder.resolve("file"), CONTENT);
    return new FileDisk(folder);
  }
}
