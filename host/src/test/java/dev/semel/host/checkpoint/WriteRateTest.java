package dev.semel.host.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.host.port.HostSettings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A model of the peak, on a disk that allows so many bytes in each tenth of a second. */
class WriteRateTest {
  private static final long SLICE_NANOS = 100_000_000;
  private static final double LOGGED_A_SLICE = 6e6;
  private static final double USUAL_BACKLOG = (double) HostSettings.DEFAULTS.checkpointBytes();

  private final WriteRate rate = new WriteRate(HostSettings.DEFAULTS);
  private long nowNanos;
  private long lateNanos;
  private double backlog = 20 * LOGGED_A_SLICE;

  /** The most that has counted towards refusing commands, if half of the unflushed log did. */
  private double highest;

  /** The same as nodes count it. */
  private double mostCounted;

  // What has been logged in the last round and in this one, and what this one has stored.
  private double loggedBefore = 40 * LOGGED_A_SLICE;
  private double logged;
  private double stored;

  private double storedShare = 0.7;

  /** The log that waits for the disk, and the longest that any has waited, in slices. */
  private double queued;

  private double longestWait;

  /** How far the log is behind for other reasons. */
  private long otherBehindNanos;

  private long spareBytes;

  /** How much of their rate the writers reach. On a starved host it was 0.4. */
  private double reachedShare = 1;

  @Test
  void theyKeepUpWithoutMakingTheLogLate() {
    assertThat(run(60, 125, 0)).isZero();
    assertThat(backlog).isLessThan(USUAL_BACKLOG);
  }

  @Test
  void aDiskThatIsTooSlowForBothGoesToTheLog() {
    run(30, 125, 0);
    assertThat(run(5, 75, 0)).isLessThan(0.15);
    assertThat(backlog).isGreaterThan(USUAL_BACKLOG);
    assertThat(rate.backgroundShare()).isLessThan(0.5);

    assertThat(run(10, 125, 0)).as("while they catch up").isLessThan(0.1);
    run(20, 125, 0);
    assertThat(rate.backgroundShare()).isOne();
    assertThat(backlog).isLessThan(USUAL_BACKLOG);
  }

  @ParameterizedTest
  @CsvSource({"0", "0.2"})
  void aDiskThatIsOnlyEnoughForTheLogIsLeftToIt(double latenessBefore) {
    run(60, 125, latenessBefore);
    longestWait = 0;
    run(5, 62, 0);
    assertThat(longestWait).isLessThan(3);

    run(60, 125, 0);
    assertThat(backlog).isLessThan(USUAL_BACKLOG);
  }

  @Test
  void spareMemoryLetsThemStandAsideForTenSeconds() {
    spareBytes = HostSettings.DEFAULTS.spareBytes();
    run(60, 125, 0);
    run(10, 62, 0);
    assertThat(rate.borrowedBytes()).isBetween(1L, spareBytes / 2);

    run(60, 125, 0);
    assertThat(longestWait).isLessThan(3);
    assertThat(mostCounted).isLessThan(3 * USUAL_BACKLOG);
    assertThat(rate.borrowedBytes()).isZero();
  }

  @Test
  void aLogThatIsAlwaysFarBehindHoldsThemUpOnlyOnce() {
    run(20, 1000, 0);
    otherBehindNanos = 3 * SLICE_NANOS;
    run(45, 1000, 0.9);
    assertThat(mostCounted).isLessThan(2.8 * USUAL_BACKLOG);
    for (int second = 0; second < 100; second++) {
      run(1, 1000, 0.9);
      assertThat(backlog).isLessThan(1.2 * USUAL_BACKLOG);
    }
  }

  @Test
  void theLogIsPunctualSoonAfterADiskHasRecovered() {
    run(30, 125, 0);
    run(6, 62, 0);
    run(1, 125, 0);
    assertThat(backlog).isGreaterThan(2 * USUAL_BACKLOG);

    longestWait = 0;
    assertThat(run(20, 125, 0)).isZero();
    assertThat(longestWait).isZero();
    assertThat(backlog).isLessThan(0.75 * USUAL_BACKLOG);
  }

  @ParameterizedTest
  @CsvSource({"0.07, 2", "0.2, 2.4", "0.5, 2.6"})
  void latenessThatIsNotTheirDoingKeepsThemFarFromRefusingCommands(double late, double backlogs) {
    run(120, 1000, late);
    assertThat(highest).isLessThan(backlogs * USUAL_BACKLOG);
  }

  @ParameterizedTest
  @CsvSource({"0.1, 1", "0.9, 1", "0.1, 0.4", "0.9, 0.4", "0.9, 0.1"})
  void aHostThatStaysStarvedGetsItsSlackBack(double late, double reached) {
    run(20, 1000, 0);
    reachedShare = reached;
    run(20, 1000, late);
    assertThat(highest).isLessThan(2.6 * USUAL_BACKLOG);
    for (int second = 0; second < 100; second++) {
      run(1, 1000, late);
      assertThat(backlog).isLessThan(1.2 * USUAL_BACKLOG);
    }
  }

  @Test
  void theyYieldAsMuchAgainOnceTheyHaveCaughtUp() {
    run(60, 1000, 0.9);
    run(25, 125, 0);
    assertThat(run(5, 75, 0)).isLessThan(0.15);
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
      highest = Math.max(highest, Math.max(backlog, (loggedBefore + logged) / 2));
      mostCounted =
          Math.max(
              mostCounted, Math.max(backlog - rate.borrowedBytes(), (loggedBefore + logged) * 0.3));
      long behindNanos = otherBehindNanos + (long) (queued / LOGGED_A_SLICE * SLICE_NANOS);
      double wanted =
          reachedShare
              * rate.review(nowNanos, lateNanos, behindNanos, (long) backlog, spareBytes)
              / 10;
      double fits = Math.min(1, megabytesASecond * 1e5 / (LOGGED_A_SLICE + wanted));
      queued = Math.max(0, queued + LOGGED_A_SLICE + fits * wanted - megabytesASecond * 1e5);
      longestWait = Math.max(longestWait, queued / LOGGED_A_SLICE);
      store(fits * wanted / storedShare);
      lateNanos += (long) ((1 - fits + otherLateness) * SLICE_NANOS);
      late += 1 - fits;
    }
    return late / (10 * seconds);
  }

  /** A group's turn covers the log since its last one, which is about half of each round's. */
  private void store(double bytes) {
    backlog += LOGGED_A_SLICE - bytes;
    logged += LOGGED_A_SLICE;
    stored += bytes;
    if (stored >= (loggedBefore + logged) / 2) {
      loggedBefore = logged;
      logged = 0;
      stored = 0;
    }
  }
}
