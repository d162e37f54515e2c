package dev.semel.server.apps;

import static dev.semel.server.apps.RunTimer.Stage.GIVEN_UP;
import static dev.semel.server.apps.RunTimer.Stage.STUCK;
import static dev.semel.server.apps.RunTimer.Stage.TOLD_TO_STOP;
import static dev.semel.server.apps.RunTimer.TICK_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RunTimerTest implements ThreadClock {
  private static final int TICKS_A_SECOND = 20;

  private final RunTimer timer = new RunTimer(Thread.currentThread(), this);
  private final List<RunTimer.Stage> stages = new ArrayList<>();
  private long cpuNanos;
  private boolean blocked;

  @BeforeEach
  void enter() {
    timer.enter((stage, _) -> stages.add(stage));
    timer.tick();
  }

  @AfterEach
  void leave() {
    timer.leave();
  }

  @Test
  void aRunThatComputesIsStoppedThenBarredThenGivenUp() {
    tick(TICKS_A_SECOND - 1, TICK_NANOS);
    assertThat(stages).isEmpty();
    tick(1, TICK_NANOS);
    assertThat(stages).containsExactly(TOLD_TO_STOP);
    tick(2 * TICKS_A_SECOND - 1, TICK_NANOS);
    assertThat(stages).containsExactly(TOLD_TO_STOP, STUCK);
    tick(1_000, TICK_NANOS);
    assertThat(stages).containsExactly(TOLD_TO_STOP, STUCK, GIVEN_UP);
  }

  @Test
  void soIsARunThatIsBlocked() {
    blocked = true;
    tick(3 * TICKS_A_SECOND, 0);
    assertThat(stages).containsExactly(TOLD_TO_STOP, STUCK, GIVEN_UP);
  }

  @Test
  void aRunThatWaitsForTheStoreIsChargedOnlyForComputingPastAQuarterOfASecond() {
    timer.enter(
        new RunTimer.Listener() {
          @Override
          public void onStage(RunTimer.Stage stage, Thread runner) {
            stages.add(stage);
          }

          @Override
          public boolean isInTheStore() {
            return true;
          }
        });
    blocked = true;
    tick(3_600 * TICKS_A_SECOND, 0);
    assertThat(stages).isEmpty();
    tick(TICKS_A_SECOND * 5 / 4 - 1, TICK_NANOS);
    assertThat(stages).isEmpty();
    tick(1, TICK_NANOS);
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

  private void tick(int ticks, long cpuNanosEach) {
    for (int i = 0; i < ticks; i++) {
      cpuNanos += cpuNanosEach;
      timer.tick();
    }
  }

  @Override
  public long cpuNanos() {
    return cpuNanos;
  }

  @Override
  public boolean isBlocked() {
    return blocked;
  }
}
