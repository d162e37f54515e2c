package dev.semel.host.loop;

import static dev.semel.host.ModelCluster.CAPACITY;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.host.ModelCluster;
import dev.semel.host.runtime.RunClock;
import org.junit.jupiter.api.Test;

class AdmissionTest {
  private static final int HOT = 0;
  private static final int QUIET = 1;

  private final ModelCluster cluster = new ModelCluster();
  private final Admission admission = new Admission(2, 0);
  private long now;

  @Test
  void refusesNothingThatTheLoopsHaveTimeFor() {
    assertThat(cluster.run(CAPACITY * 8 / 10, 20)).allMatch(second -> second.refused == 0);
  }

  @Test
  void underOverloadServesNearlyAllItCanInShortTurnsAndSparesQuietGroups() {
    cluster.run(4 * CAPACITY, 5);
    assertThat(cluster.run(4 * CAPACITY, 20))
        .allSatisfy(
            second -> {
              assertThat(second.settled).isGreaterThan(CAPACITY * 9 / 10);
              assertThat(second.longestTurnMillis).isLessThan(200);
              assertThat(second.quietRefused).isZero();
            });
  }

  @Test
  void stopsRefusingSoonAfterTheOverloadEnds() {
    assertThat(cluster.run(4 * CAPACITY, 10)).allMatch(second -> second.refused > 0);
    cluster.run(CAPACITY * 8 / 10, 1);
    assertThat(cluster.run(CAPACITY * 8 / 10, 10)).allMatch(second -> second.refused == 0);
  }

  @Test
  void aPauseIsNoOverload() {
    for (int tick = 0; tick < 1000; tick++) {
      serveAll(tick == 500 ? 5000 : 100);
      tickAfter(tick == 500 ? SECONDS.toNanos(2) : RunClock.TICK_NANOS);
    }
  }

  @Test
  void aLimitThatStallsDroveDownIsBackWithinASecondOfTheirEnd() {
    for (int stall = 0; stall < 5; stall++) {
      serve(1000);
      tickAfter(SECONDS.toNanos(1));
    }
    assertThat(serve(100)).isLessThan(10);
    for (int tick = 0; tick < 100; tick++) {
      serve(100);
      tickAfter(RunClock.TICK_NANOS);
    }
    serveAll(100);
  }

  @Test
  void aLoopThatIsLateWithLittleToDoRefusesNothing() {
    for (int tick = 0; tick < 1000; tick++) {
      serveAll(5);
      tickAfter(10 * RunClock.TICK_NANOS);
    }
  }

  @Test
  void aLoopThatIsOftenLateButCatchesUpRefusesNothing() {
    for (int tick = 0; tick < 1000; tick++) {
      serveAll(100);
      tickAfter((tick % 3 == 0 ? 1 : 8) * RunClock.TICK_NANOS);
    }
  }

  @Test
  void boundsWhatQueuesWhileTheLoopStandsStill() {
    assertThat(admit(HOT, 100_000)).isEqualTo(Admission.MOST_OPEN);
    assertThat(admit(QUIET, 1)).isOne();
  }

  private void tickAfter(long nanos) {
    now += nanos;
    admission.onTick(now);
  }

  private void serveAll(int requests) {
    assertThat(serve(requests)).isEqualTo(requests);
  }

  private int serve(int offered) {
    int taken = admit(HOT, offered);
    for (int i = 0; i < taken; i++) {
      admission.leave(HOT);
    }
    return taken;
  }

  private int admit(int group, int offered) {
    int taken = 0;
    while (taken < offered && admission.tryEnter(group)) {
      taken++;
    }
    return taken;
  }
}
