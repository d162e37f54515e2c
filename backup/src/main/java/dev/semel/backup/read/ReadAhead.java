package dev.semel.backup.read;

import dev.semel.backup.layout.Series;
import dev.semel.backup.layout.StreamSegment;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Gives a range of one stream's segments in order, while later ones are fetched and decrypted. */
final class ReadAhead {
  /** Many small segments are under way at once, to hide a bucket's latency, and few large ones. */
  private static final int MOST_SEGMENTS = 32;

  private static final long USUAL_BYTES = 8 << 20;

  private final Series<StreamSegment> stream;
  private final long last;
  private final Executor readers;
  private final ArrayDeque<CompletableFuture<StreamSegment>> begun = new ArrayDeque<>();
  private long next;
  private int window = 1;

  ReadAhead(Series<StreamSegment> stream, long first, long last, Executor readers) {
    this.stream = stream;
    this.last = last;
    this.readers = readers;
    next = first;
  }

  /** Null after the last. */
  @Nullable StreamSegment next() throws IOException {
    while (next <= last && begun.size() < window) {
      long number = next++;
      begun.add(IoTasks.start(() -> stream.get(number), readers));
    }
    if (begun.isEmpty()) {
      return null;
    }
    StreamSegment segment = IoTasks.await(begun.remove());
    long bytes =
        segment.runs().stream()
            .flatMap(run -> run.entries().stream())
            .mapToLong(entry -> entry.bodyLength())
            .sum();
    window = Math.clamp(USUAL_BYTES / (bytes + 1), 1, Math.min(window + 1, MOST_SEGMENTS));
    return segment;
  }
}
