package dev.semel.server.api;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes audit lines on a thread that may block, and drops none. It counts what waits for that
 * thread, so that requests can be refused before they act. Thread-safe.
 */
final class AuditLog {
  static final long MOST_WAITING_BYTES = 8 << 20;

  /** A log that has taken no line for this long has a reader that has stalled. */
  static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final Logger LOG = LoggerFactory.getLogger("audit");

  /** A line is all ASCII, so no text in it can end it, or look like another. */
  private static final ObjectWriter JSON =
      JsonMapper.builder().enable(JsonWriteFeature.ESCAPE_NON_ASCII).build().writer();

  private final Executor writer;
  private final LongSupplier nanos;
  private final Map<String, Long> bytesByToken = new HashMap<>();
  private long waitingBytes;
  private long movedNanos;

  AuditLog(Executor writer, LongSupplier nanos) {
    this.writer = writer;
    this.nanos = nanos;
  }

  /** A token may hold no more than is still free, so its flood leaves room for the others. */
  synchronized boolean hasRoomFor(String who) {
    return waitingBytes == 0
        || (bytesByToken.getOrDefault(who, 0L) < MOST_WAITING_BYTES - waitingBytes
            && nanos.getAsLong() - movedNanos < STALL_NANOS);
  }

  /** Runs {@code then} once the line has left the process. Both hold {@code bytes} until then. */
  void write(String who, ObjectNode line, long bytes, Runnable then) {
    count(who, bytes);
    writer.execute(
        () -> {
          LOG.info("{}", textOf(line));
          count(who, -bytes);
          then.run();
        });
  }

  private synchronized void count(String who, long bytes) {
    if (waitingBytes == 0 || bytes < 0) {
      movedNanos = nanos.getAsLong();
    }
    waitingBytes += bytes;
    bytesByToken.merge(who, bytes, Long::sum);
  }

  private static String textOf(ObjectNode line) {
    try {
      // DEL is the one control character that JSON leaves as it is.
      return JSON.writeValueAsString(line).replace("\177", "\\u007F");
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }
}
