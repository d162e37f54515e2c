package dev.semel.server.peer;

import dev.semel.base.LogLimiter;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs each distinct connection problem at most once a minute, since a failing peer is redialled
 * many times a second. Thread-safe.
 */
final class ConnectionWarnings {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectionWarnings.class);

  private final LogLimiter limiter = LogLimiter.perPeriod(200, Duration.ofMinutes(1));

  void warn(String summary, Throwable cause) {
    Throwable root = cause;
    while (root.getCause() != null) {
      root = root.getCause();
    }
    warn(summary, root.getMessage() == null ? root.toString() : root.getMessage());
  }

  synchronized void warn(String summary, String reason) {
    String line = summary + ": " + reason;
    if (limiter.allows(line, System.nanoTime())) {
      LOG.warn("{}", line);
    }
  }
}
