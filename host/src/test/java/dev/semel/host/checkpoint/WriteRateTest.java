package dev.semel.host.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.host.port.HostSettings;
import org.junit.jupiter.api.Test;

/** A model of the peak, on a disk that allows so many bytes in each tenth of a second. */
class WriteRateTest {
  private static final long SLICE_NANOS = 100_000_000;
  private static final double LOGGED_A_SLICE = 6e6;
  private static final long USUAL_BACKLOG = HostSettings.DEFAULTS.checkpointBytes();

  private final WriteRate rate = new WriteRate(HostSettings.DEFAULTS);
  private long nowNanos;
  private long lateNanos;
  private double backlog;
  private double storedShare = 0.7;

  @Test
  void theyKeepUpWithoutMakingTheLogLate() {
    assertThat(run(60, 125, 0)).isZero();
    assertThat(backlog).isLessThan(USUAL_BACKLOG);
  }

  @Test
  void aDiskThatIsTooSlowForBothGoesToTheLog() {
    run(30, 125, 0);
    assertThat(run(5, 75, 0)).isLessThan(0.1);
    assertThat(backlog).isGreaterThan(USUAL_BACKLOG);
    assertThat(rate.backgroundShare()).isLessThan(0.3);

    assertThat(run(10, 125, 0)).as("while they catch up").isLessThan(0.1);
    run(20, 125, 0);
    assertThat(rate.backgroundShare()).isOne();
    assertThat(backlog).isLessThan(USUAL_BACKLOG);
  }

  @Test
  void latenessThatIsNotTheirDoingNeverMakesThemRefuseCommands() {
    run(120, 1000, 0.5);
    assertThat(backlog).isLessThan(2.8 * USUAL_BACKLOG);
  }

  @Test
  void aLittleSuchLatenessCostsThemNothing() {
    run(120, 1000, 0.03);
    assertThat(backlog).isLessThan(USUAL_BACKLOG);
  }

  @Test
  void aStoreThatTakesMoreThanTheLogGetsIt() {
    storedShare = 2;
    run(120, 1000, 0);
    assertThat(backlog).isLessThan(2 * USUAL_BACKLOG);
  }

  /** Returns the share of the time for which checkpoints made the log late. */
  private double run(int seconds, double megabytesASecond, double otherLateness) {
    double late = 0;
    for (int slice = 0; slice < 10 * seconds; slice++) {
      nowNanos += SLICE_NANOS;
      double wanted = rate.review(nowNanos, lateNanos, (long) backlog, (long) backlog) / 10.0;
      double fits = Math.min(1, megabytesASecond * 1e5 / (LOGGED_A_SLICE + wanted));
      backlog += LOGGED_A_SLICE - fits * wanted / storedShare;
      lateNanos += (long) ((1 - fits + otherLateness) * SLICE_NANOS);
      late += 1 - fits;
    }
    return late / (10 * seconds);
  }
}
