package dev.semel.server.apps;

import static dev.semel.server.apps.RunTimer.TICK_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RunTimerTest implements ThreadClock, RunTimer.Listener {
  private static final int TICKS_A_SECOND = 20;
  private static final String TOLD_TO_STOP = "told to stop";
  private static final String STUCK = "left behind";

  private final RunTimer timer = new RunTimer(Thread.currentThread(), this);
  private final List<String> stages = new ArrayList<>();
  private long cpuNanos;
  private boolean blocked;
  private boolean inTheStore;
  private boolean forTheJvm;
  private boolean anotherHangs;

  @BeforeEach
  void enter() {
    timer.enter(this);
    timer.tick(false);
  }

  @AfterEach
  void leave() {
    timer.leave();
  }

  @Test
  void aRunThatComputesIsStoppedThenLeftBehind() {
    tick(TICKS_A_SECOND - 1, TICK_NANOS);
    assertThat(stages).isEmpty();
    tick(1, TICK_NANOS);
    assertThat(stages).containsExactly(TOLD_TO_STOP);
    tick(TICKS_A_SECOND / 4 - 1, TICK_NANOS);
    assertThat(stages).containsExactly(TOLD_TO_STOP);
    tick(1, TICK_NANOS);
    assertThat(stages).containsExactly(TOLD_TO_STOP, STUCK);
    tick(1_000, TICK_NANOS);
    assertThat(stages).containsExactly(TOLD_TO_STOP, STUCK);
  }

  @Test
  void soIsARunThatIsBlocked() {
    blocked = true;
    tick(3 * TICKS_A_SECOND, 0);
    assertThat(stages).containsExactly(TOLD_TO_STOP, STUCK);
  }

  @Test
  void aRunThatWaitsForTheStoreIsChargedOnlyForComputingPastAQuarterOfASecond() {
    inTheStore = true;
    blocked = true;
    tick(3_600 * TICKS_A_SECOND, 0);
    assertThat(stages).isEmpty();
    tick(TICKS_A_SECOND * 5 / 4 - 1, TICK_NANOS);
    assertThat(stages).isEmpty();
    tick(1, TICK_NANOS);
    assertThat(stages).containsExactly(TOLD_TO_STOP);
  }

  @Test
  void aRunMayWaitTenSecondsLongerForTheJvm() {
    blocked = true;
    forTheJvm = true;
    tick(11 * TICKS_A_SECOND - 1, 0);
    assertThat(timer.hangs()).isFalse();
    tick(1, 0);
    assertThat(stages).containsExactly(TOLD_TO_STOP);
    assertThat(timer.hangs()).isTrue();
  }

  @Test
  void butNotBehindARunThatHangs() {
    blocked = true;
    forTheJvm = true;
    anotherHangs = true;
    tick(TICKS_A_SECOND, 0);
    assertThat(stages).containsExactly(TOLD_TO_STOP);
  }

  @Test
  void aRunThatGetsNoProcessorIsNeverBlamed() {
    tick(3_600 * TICKS_A_SECOND, 0);
    assertThat(stages).isEmpty();
    assertThat(timer.leave()).isFalse();
  }

  @Test
  void aRunThatIsStarvedAfterBeingToldToStopIsNotStuck() {
    tick(TICKS_A_SECOND, TICK_NANOS);
    tick(3_600 * TICKS_A_SECOND, 0);
    assertThat(stages).containsExactly(TOLD_TO_STOP);
  }

  @Test
  void aLateWatchdogStillGivesTheRunTimeToStop() {
    tick(1, 1_000 * TICK_NANOS);
    tick(2, TICK_NANOS);
    assertThat(stages).containsExactly(TOLD_TO_STOP);
  }

  @Test
  void aRunIsInterruptedAndLeftBehindOnlyOnceItHasLeftTheStore() {
    inTheStore = true;
    tick(10 * TICKS_A_SECOND, TICK_NANOS);
    assertThat(stages).containsExactly(TOLD_TO_STOP);
    assertThat(Thread.interrupted()).isFalse();
    inTheStore = false;
    tick(1, TICK_NANOS);
    assertThat(Thread.interrupted()).isTrue();
    assertThat(stages).containsExactly(TOLD_TO_STOP, STUCK);
  }

  private void tick(int ticks, long cpuNanosEach) {
    for (int i = 0; i < ticks; i++) {
      cpuNanos += cpuNanosEach;
      timer.tick(anotherHangs);
    }
  }

  @Override
  public void onToldToStop(Thread runner) {
    stages.add(TOLD_TO_STOP);
  }

  @Override
  public boolean tryLeaveBehind(Thread runner) {
    return !inTheStore && stages.add(STUCK);
  }

  @Override
  public boolean isInTheStore() {
    return inTheStore;
  }

  @Override
  public long cpuNanos() {
    return cpuNanos;
  }

  @Override
  public boolean isBlocked() {
    return blocked;
  }

  @Override
  public boolean waitsForTheJvm() {
    return forTheJvm;
  }
}
