package dev.semel.host.loop;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CallDrainTest {
  @ParameterizedTest
  @CsvSource({"0, 3000", "5000, 8000", "60000, 20000"})
  void aHandOverWaitsWhileAnswersKeepGoingIntoTheLog(long loggingMillis, long waitedMillis) {
    CallDrain drain = new CallDrain();
    long millis = 0;
    while (!drain.isOver(
        false, 100_000 - Math.min(millis, loggingMillis), MILLISECONDS.toNanos(millis))) {
      millis += 10;
    }

    assertThat(millis).isEqualTo(waitedMillis);
    assertThat(
            drain.isOver(
                false, 100_000 - Math.min(millis, loggingMillis), MILLISECONDS.toNanos(millis + 1)))
        .as("asked again at the seal")
        .isTrue();
    assertThat(drain.isOver(false, 0, MILLISECONDS.toNanos(millis + 2000)))
        .as("asked for another hand-over")
        .isFalse();
  }
}
