package dev.semel.lab.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.storage.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ThreadTimesTest {
  @TempDir Path proc;

  @Test
  void threadsAreSummedByKindAndKeepTheirTimeWhenTheyEnd() throws IOException {
    ThreadTimes times = new ThreadTimes(proc, () -> LongStream.of(1, 2, 3));
    thread("1/task/10", "loop-2-1", 3, 1);
    thread("1/task/11", "store-reader-7", 2, 0);
    thread("2/task/20", "loop-2-1", 1, 0);
    thread("2/task/21", "rocksdb:low", 5, 1);
    thread("2/task/22", "a) odd (name", 0, 1);
    times.read();

    Folders.delete(proc.resolve("2"));
    thread("1/task/10", "loop-2-1", 5, 2);

    assertThat(times.read())
        .isEqualTo(
            Map.of(
                ThreadKind.LOOPS, 80_000L,
                ThreadKind.STORE_READERS, 20_000L,
                ThreadKind.STORE_WRITERS, 60_000L,
                ThreadKind.REST, 10_000L));
  }

  private void thread(String folder, String name, int userTicks, int systemTicks)
      throws IOException {
    Files.writeString(
        Files.createDirectories(proc.resolve(folder)).resolve("stat"),
        "9 (%s) S 1 1 1 0 -1 64 7 0 0 0 %d %d 0 0 20 0\n".formatted(name, userTicks, systemTicks));
  }
}
