package dev.semel.outbox.limit;

/** Tells from the latency of answers whether a service queues its calls. */
final class ServiceLatency {
  /** Answers are late once latency has risen this part of the way from its usual to the timeout. */
  static final double LATE = 0.25;

  private static final int SAMPLE = 32;

  private final double timeoutNanos;

  // The mean latency of recent answers, and the least such mean.
  private double meanNanos;
  private double usualNanos;

  /** When answers last were not late. */
  private long timelyNanos;

  ServiceLatency(long timeoutNanos, long nowNanos) {
    this.timeoutNanos = (double) timeoutNanos;
    timelyNanos = nowNanos;
    forgetUsual();
  }

  /** If answers stay late though the window narrows, the service has only become slower. */
  void add(long tookNanos, boolean afresh, long nowNanos) {
    meanNanos += (tookNanos - meanNanos) / (afresh ? 1 : SAMPLE);
    timelyNanos = isLate() && !afresh ? timelyNanos : nowNanos;
    if (meanNanos < usualNanos || nowNanos - timelyNanos > timeoutNanos / LATE) {
      usualNanos = meanNanos;
    }
  }

  void forgetUsual() {
    usualNanos = timeoutNanos;
  }

  boolean isLate() {
    return hasRisenBy(LATE);
  }

  /** Whether twice as many calls would make answers late. */
  boolean isRising() {
    return hasRisenBy(LATE / 2);
  }

  private boolean hasRisenBy(double part) {
    return meanNanos - usualNanos > part * (timeoutNanos - usualNanos);
  }
}
