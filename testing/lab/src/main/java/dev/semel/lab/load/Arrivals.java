package dev.semel.lab.load;

import dev.semel.lab.record.WallClock;
import java.util.random.RandomGenerator;

/**
 * The open-loop Poisson schedule. It never waits for an answer, and never skips when it is late. A
 * request keeps its scheduled time however late it leaves, and its wait runs from that time.
 */
final class Arrivals implements Shopper.Job {
  /** What happens at an arrival. */
  interface Operations {
    void place(int customer, long scheduledMicros);

    void read(int customer, long scheduledMicros);

    /** Whether every request so far has ended, with those that follow from it. */
    boolean finished();
  }

  /**
   * A late shopper catches up by this many at a time, some milliseconds of work, and reads answers
   * in between. In one long step it would reach its limit of open requests, with their answers
   * unread.
   */
  static final int MOST_A_STEP = 1024;

  private static final double READS_AN_ORDER = 0.25;
  private static final double FIRST_SHARE_OF_RATE = 0.01;

  private final Customers customers;
  private final Operations operations;
  private final RandomGenerator random;
  private final double meanGapMicros;
  private final long startMicros;
  private final double rampMicros;
  private final int warmUpSeconds;
  private final LoadControls controls;
  private double nextSinceStart;

  Arrivals(
      Workload workload,
      LoadControls controls,
      long startMicros,
      Customers customers,
      Operations operations,
      RandomGenerator random) {
    this.customers = customers;
    this.operations = operations;
    this.random = random;
    this.startMicros = startMicros;
    this.meanGapMicros = 1e6 / (workload.rate * (1 + READS_AN_ORDER));
    this.rampMicros = workload.warmUp * 1e6 * 2 / 3;
    this.warmUpSeconds = workload.warmUp;
    this.controls = controls;
  }

  @Override
  public boolean step() {
    double lengthMicros = (warmUpSeconds + controls.durationSeconds) * 1e6;
    double due = Math.min((double) (WallClock.micros() - startMicros), lengthMicros);
    for (int sent = 0; nextSinceStart < due && sent < MOST_A_STEP; nextSinceStart += drawGap()) {
      if (nextSinceStart < rampMicros && random.nextDouble() > shareOfRate()) {
        continue;
      }
      int customer = customers.draw(random, pace());
      if (customer == Customers.SOMEONE_ELSES) {
        continue;
      }
      sent++;
      long scheduledMicros = startMicros + (long) nextSinceStart;
      if (random.nextDouble(1 + READS_AN_ORDER) < 1) {
        operations.place(customer, scheduledMicros);
      } else {
        operations.read(customer, scheduledMicros);
      }
    }
    return nextSinceStart >= lengthMicros && operations.finished();
  }

  private double drawGap() {
    return meanGapMicros / pace() * random.nextExponential();
  }

  /** The pace is that of the schedule's own time, or a late shopper would skip part of a surge. */
  private double pace() {
    return controls.paceAt(startMicros + (long) nextSinceStart);
  }

  /** The rate starts low, because the JVMs have not yet compiled their hot code. */
  private double shareOfRate() {
    double progress = nextSinceStart / rampMicros;
    return Math.max(FIRST_SHARE_OF_RATE, progress * progress);
  }
}
