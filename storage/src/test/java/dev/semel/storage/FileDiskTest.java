package dev.semel.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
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
  void aFileCountsAsMissingOnlyWhileItsFolderIsThere() throws IOException {
    Path inner = folder.resolve("inner");
    try (FileDisk disk = new FileDisk(inner)) {
      assertThatThrownBy(() -> disk.delete("file")).isInstanceOf(NoSuchFileException.class);

      Files.move(inner, folder.resolve("away"));
      for (ThrowingCallable call :
          List.<ThrowingCallable>of(
              () -> disk.create("file", 0),
              () -> disk.size("file"),
              () -> disk.read("file", 0, 1),
              () -> disk.write("file", 0, CONTENT, 1),
              () -> disk.rename("file", "other"),
              () -> disk.delete("file"),
              () -> disk.syncFolder(() -> {}))) {
        assertThatThrownBy(call).isExactlyInstanceOf(FileSystemException.class);
      }
    }
  }

  private FileDisk diskWithAFile() throws IOException {
    Files.write(folder.resolve("file"), CONTENT);
    return new FileDisk(folder);
  }
}
