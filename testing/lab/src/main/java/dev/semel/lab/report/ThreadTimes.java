package dev.semel.lab.report;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * Adds up the CPU time of some processes on this machine by kind of thread, from Linux's /proc. A
 * thread that ends keeps what it had used when it was last read.
 */
public final class ThreadTimes {
  /** Linux counts in hundredths of a second, whatever its own tick is. */
  private static final long MICROS_A_TICK = 10_000;

  /** The places of utime and stime in a stat file, among the fields after the name. */
  private static final int USER_TIME = 11;

  private static final int SYSTEM_TIME = 12;

  private final Path proc;
  private final Supplier<LongStream> processIds;
  private final Map<ThreadKind, Long> micros = new EnumMap<>(ThreadKind.class);
  private Map<Path, Long> lastTicks = new HashMap<>();

  public ThreadTimes(Path proc, Supplier<LongStream> processIds) {
    this.proc = proc;
    this.processIds = processIds;
  }

  /** The microseconds used so far. It is empty on a system without /proc. */
  public Map<ThreadKind, Long> read() {
    Map<Path, Long> ticks = new HashMap<>();
    for (long id : processIds.get().toArray()) {
      try (DirectoryStream<Path> threads = Files.newDirectoryStream(proc.resolve(id + "/task"))) {
        threads.forEach(thread -> readThread(thread, ticks));
      } catch (IOException | DirectoryIteratorException ended) {
        // A node that was killed uses nothing more.
      }
    }
    lastTicks = ticks;
    return micros;
  }

  private void readThread(Path thread, Map<Path, Long> ticks) {
    String stat;
    try {
      stat = Files.readString(thread.resolve("stat"), ISO_8859_1);
    } catch (IOException ended) {
      return;
    }
    int nameEnd = stat.lastIndexOf(')');
    String[] fields = stat.substring(nameEnd + 2).split(" ", SYSTEM_TIME + 2);
    long used = Long.parseLong(fields[USER_TIME]) + Long.parseLong(fields[SYSTEM_TIME]);
    ticks.put(thread, used);
    micros.merge(
        ThreadKind.of(stat.substring(stat.indexOf('(') + 1, nameEnd)),
        (used - lastTicks.getOrDefault(thread, 0L)) * MICROS_A_TICK,
        Long::sum);
  }
}
