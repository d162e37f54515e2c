package dev.semel.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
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

  private FileDisk diskWithAFile() throws IOException {
    Files.write(folder.resolve("file"), CONTENT);
    return new FileDisk(folder);
  }
}
