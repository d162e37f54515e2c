package dev.semel.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@link LogRig#boot} makes the main assertions: nothing promised is lost, nothing is invented. */
class SharedLogCrashTest {
  private static final int CALLS = 400;

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.5, 0.95, 1})
  void survivesAPowerCutBeforeEveryCallToTheDisk(double kept) throws Exception {
    for (int call = 0; call < CALLS; call++) {
      LogRig rig = failingAt(call);
      rig.disk.cutPower(rig.random, kept);
      rig.boot();
      long end = rig.append(50);
      rig.settle();
      assertThat(rig.log.durable()).isEqualTo(end);
      rig.disk.cutPower(rig.random, 0);
      rig.boot();
    }
  }

  @Test
  void touchesNothingAndPromisesNothingAfterAFailure() throws Exception {
    for (int call = 0; call < CALLS; call++) {
      LogRig rig = failingAt(call);
      long durable = rig.log.durable();
      rig.appendAndSync(3, 50);
      rig.release(durable);
      rig.settle();
      assertThat(rig.failures).hasSize(1);
      assertThat(rig.disk.changes()).isEqualTo(call + 1);
      assertThat(rig.log.durable()).isEqualTo(durable);
    }
  }

  @Test
  void survivesRunsOfKillsAndPowerCuts() throws Exception {
    int tailsLost = 0;
    for (long seed = 0; seed < 300; seed++) {
      LogRig rig = new LogRig(seed);
      for (int life = 0; life < 20; life++) {
        for (int step = rig.random.nextInt(rig.random.nextBoolean() ? 12 : 300); step > 0; step--) {
          rig.step();
        }
        long appended = rig.log.appended();
        if (rig.random.nextBoolean()) {
          rig.disk.cutPower(rig.random, rig.random.nextDouble());
        }
        rig.boot();
        tailsLost += rig.log.appended() < appended ? 1 : 0;
      }
      assertThat(rig.failures).as("seed %d", seed).isEmpty();
    }
    assertThat(tailsLost).isPositive();
  }

  @Test
  void syncsWhatAKilledProcessOnlyWrote() throws Exception {
    LogRig rig = new LogRig(1);
    rig.settle();
    long end = rig.append(100);
    rig.runOne();
    rig.boot();
    assertThat(rig.log.appended()).isEqualTo(end);
    assertThat(rig.log.durable()).isLessThan(end);

    rig.settle();
    assertThat(rig.promised).isEqualTo(end);
    rig.disk.cutPower(rig.random, 0);
    rig.boot();
  }

  @Test
  void promisesNothingThatAFailedSyncLeftOnlyInMemory() throws Exception {
    for (int call = 0; call < CALLS; call++) {
      LogRig rig = failingAt(call);
      rig.boot();
      rig.appendAndSync(1, 50);
      rig.disk.cutPower(rig.random, 0);
      rig.boot();
    }
  }

  private static LogRig failingAt(int call) throws Exception {
    LogRig rig = new LogRig(7);
    rig.disk.failAfter(call);
    while (rig.failures.isEmpty()) {
      rig.step();
    }
    return rig;
  }
}
