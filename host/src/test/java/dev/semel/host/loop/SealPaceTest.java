package dev.semel.host.loop;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SealPaceTest {
  @ParameterizedTest
  @CsvSource({"0.2, 2, 60", "0.5, 2, 30", "1, 2, 20", "1, 5, 60"})
  void aBusyLoopSealsInFewerOfItsTurnsUnlessTheyAreLong(double share, long turnMillis, int seals) {
    SealPace pace = new SealPace(0);

    assertThat(
            IntStream.rangeClosed(1, 60)
                .filter(turn -> pace.take(share, MILLISECONDS.toNanos(turn * turnMillis))))
        .hasSize(seals);
  }
}
