package dev.semel.base;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/**
 * Decides whether to log a line, so that a fault that repeats does not flood the log. Not
 * thread-safe.
 */
public final class LogLimiter {
  private final int maxLines;
  private final long periodNanos;
  private final boolean newLineStartsPeriod;

  /** The lines allowed in the current period, which began with the first of them. */
  private final Set<String> allowed = new HashSet<>();

  private long periodStartNanos;

  private LogLimiter(int maxLines, long periodNanos, boolean newLineStartsPeriod) {
    this.maxLines = maxLines;
    this.periodNanos = periodNanos;
    this.newLineStartsPeriod = newLineStartsPeriod;
  }

  /** Allows up to {@code maxLines} different lines in each period, and each of them once. */
  public static LogLimiter perPeriod(int maxLines, Duration period) {
    return new LogLimiter(maxLines, period.toNanos(), false);
  }

  /** Allows a line only if it differs from the one before, however much time has passed. */
  public static LogLimiter onChange() {
    return new LogLimiter(1, Long.MAX_VALUE, true);
  }

  /** Whether to log this line now. If so, it counts as logged. */
  public boolean allows(String line, long nowNanos) {
    if (allowed.isEmpty()
        || nowNanos - periodStartNanos >= periodNanos
        || (newLineStartsPeriod && !allowed.contains(line))) {
      allowed.clear();
      periodStartNanos = nowNanos;
    }
    return allowed.size() < maxLines && allowed.add(line);
  }

  /** Forgets what was logged, so that a fault that ended is logged again if it returns. */
  public void reset() {
    allowed.clear();
  }
}
