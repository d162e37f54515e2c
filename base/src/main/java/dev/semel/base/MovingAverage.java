package dev.semel.base;

/** An average over time, in which older samples fade exponentially. Not thread-safe. */
public final class MovingAverage {
  private final double memoryNanos;
  private double value;

  /** Starts at 0. A sample that is {@code memoryNanos} old counts for about a third. */
  public MovingAverage(long memoryNanos) {
    this.memoryNanos = (double) memoryNanos;
  }

  /** Adds a sample that held for so long. */
  public void add(double sample, long nanos) {
    value += (sample - value) * -Math.expm1(-nanos / memoryNanos);
  }

  public void set(double newValue) {
    value = newValue;
  }

  public double value() {
    return value;
  }
}
