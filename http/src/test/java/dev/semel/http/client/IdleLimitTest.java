package dev.semel.http.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IdleLimitTest {
  @ParameterizedTest
  @CsvSource({"60000, 1000", "600, 300", "1, 50"})
  void theLimitIsHalfOfTheShortestTimeoutSeenWithinBounds(long closedAfterMillis, long millis) {
    IdleLimit limit = new IdleLimit();

    limit.onServerTimeout(closedAfterMillis);
    limit.onAnnounced("timeout=5");
    limit.onAnnounced("max=1, timeout=soon");

    assertThat(limit.millis()).isEqualTo(millis);
  }
}
