package dev.semel.http.client;

import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * How long a connection to one server may have been idle and still take a request that has a
 * deadline. A request that crosses with the server's close ends in doubt, so the limit is half of
 * the server's own timeout. The other half allows for the round trip.
 */
final class IdleLimit {
  /** Half of the shortest common default, which is gunicorn's. */
  static final long USUAL_MILLIS = 1000;

  /**
   * The least limit for a connection beside which a request has waited: half of the shortest
   * timeout that a server can announce. A lower one could end every such wait with a new
   * connection.
   */
  static final long HELD_MILLIS = 500;

  /** A restart closes connections at any age, and must not stop a busy client from reusing any. */
  private static final long LEAST_MILLIS = 50;

  private static final long MEMORY_NANOS = TimeUnit.MINUTES.toNanos(10);
  private static final Pattern TIMEOUT =
      Pattern.compile("\\btimeout\\s*=\\s*\"?([0-9]{1,9})", Pattern.CASE_INSENSITIVE);

  private long learntMillis = USUAL_MILLIS;
  private long learntAtNanos;

  long millis() {
    if (learntMillis < USUAL_MILLIS && System.nanoTime() - learntAtNanos > MEMORY_NANOS) {
      learntMillis = USUAL_MILLIS;
    }
    return learntMillis;
  }

  /** Takes note of a response's {@code Keep-Alive} header. */
  void onAnnounced(@Nullable String keepAlive) {
    if (keepAlive != null) {
      Matcher timeout = TIMEOUT.matcher(keepAlive);
      if (timeout.find()) {
        onServerTimeout(TimeUnit.SECONDS.toMillis(Long.parseLong(timeout.group(1))));
      }
    }
  }

  /** Takes note that the server closes connections that have been idle for this long. */
  void onServerTimeout(long idleMillis) {
    long half = Math.max(LEAST_MILLIS, idleMillis / 2);
    if (half <= millis()) {
      learntMillis = half;
      learntAtNanos = System.nanoTime();
    }
  }
}
