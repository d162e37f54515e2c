package dev.semel.server.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.server.map.StatusJson;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestoreClockTest {
  private static final long NOW = 1_800_000_000_000L;
  private static final long MINUTE = 60_000;

  private long own = NOW + 5 * MINUTE;

  @Test
  void neitherTheOperatorsClockNorOneNodesSetsTheTime() {
    RestoreClock clock = clockOf(node(NOW - 1_000, 0), node(NOW + 2_000, 0), node(NOW, 0));
    own += 1_000;
    assertThat(clock.millis()).isEqualTo(NOW);

    own += 2 * MINUTE;
    assertThat(clock.millis()).isEqualTo(NOW + 2 * MINUTE + 1_000);
  }

  @Test
  void clocksThatDisagreeAreRefusedHoweverManyNodesAnswer() {
    for (long wrong : List.of(NOW + 4_000, NOW + 5 * MINUTE, NOW - 24 * 60 * MINUTE)) {
      String shown = Instant.ofEpochMilli(wrong).toString();
      assertThatThrownBy(() -> clockOf(node(NOW, 0), node(wrong, 0))).hasMessageContaining(shown);
      assertThatThrownBy(() -> clockOf(node(NOW, 0), node(wrong, 0), node(NOW, 0)))
          .hasMessageContaining(shown);
    }
  }

  @Test
  void nodesThatAreAllFarFromTheOperatorsClockAreRefused() {
    for (long wrong : List.of(own + 11 * MINUTE, own - 11 * MINUTE)) {
      assertThatThrownBy(() -> clockOf(node(wrong, 0), node(wrong, 0)))
          .hasMessageContaining("this machine");
    }
  }

  @Test
  void aRestoreFollowsOneThatANodeKnowsOfIfTheNodesWouldAcceptThat() {
    assertThat(clockOf(node(NOW, NOW + MINUTE)).millis()).isGreaterThan(NOW + MINUTE);
    assertThat(clockOf(node(NOW, NOW + 60 * MINUTE)).millis()).isEqualTo(NOW);
  }

  @Test
  void nodesThatShowNoClockLeaveItToTheOperators() {
    assertThat(clockOf(node(0, 0)).millis()).isEqualTo(own);
  }

  private RestoreClock clockOf(NodeStatus... nodes) {
    return new RestoreClock(List.of(nodes), () -> own);
  }

  private static NodeStatus node(long clockMillis, long restoredMillis) {
    String json =
        "{\"clockMillis\":%d,\"restoredMillis\":%d}".formatted(clockMillis, restoredMillis);
    return StatusJson.read(json.getBytes(UTF_8), NodeStatus.class);
  }
}
