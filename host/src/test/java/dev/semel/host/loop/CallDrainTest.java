package dev.semel.host.loop;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CallDrainTest {
  @ParameterizedTest
  @CsvSource({"0, 3000", "5000, 8000", "60000, 20000"})
  void aHandOverWaitsWhileAnswersKeepGoingIntoTheLog(long loggingMillis, long waitedMillis) {
    CallDrain drain = new CallDrain();
    long millis = 0;
    while (!drain.isOver(
        false, 100_000 - Math.min(millis, loggingMillis), false, MILLISECONDS.toNanos(millis))) {
      millis += 10;
    }

    assertThat(millis).isEqualTo(waitedMillis);
    assertThat(
            drain.isOver(
                false,
                100_000 - Math.min(millis, loggingMillis),
                false,
                MILLISECONDS.toNanos(millis + 1)))
        .as("asked again at the seal")
        .isTrue();
    assertThat(drain.isOver(false, 0, false, MILLISECONDS.toNanos(millis + 2000)))
        .as("asked for another hand-over")
        .isFalse();
  }

  @Test
  void aChangeThatCanWaitDoesNotWaitForAnswersThatTheLogNeverTakes() {
    CallDrain drain = new CallDrain();
    assertThat(LongStream.range(0, 2000).map(tick -> MILLISECONDS.toNanos(10 * tick)))
        .anyMatch(nanos -> !drain.isResting(nanos) && drain.isOver(false, 1, true, nanos));
  }

  @Test
  void aChangeThatCanWaitOutlastsSlowCallsAndLetsOthersStartMeanwhile() {
    CallDrain drain = new CallDrain();
    long callMillis = 10_000;
    long lastStart = 0;
    List<Long> holds = new ArrayList<>();
    for (long millis = 0; ; millis += 10) {
      long nanos = MILLISECONDS.toNanos(millis);
      long held = millis - lastStart;
      if (drain.isResting(nanos)) {
        lastStart = millis;
        holds.add(held / 1000);
      } else if (drain.isOver(held >= callMillis, 0, true, nanos)) {
        assertThat(held).isEqualTo(callMillis);
        break;
      }
    }

    assertThat(holds).filteredOn(seconds -> seconds > 0).containsExactly(3L, 6L);
  }
}
