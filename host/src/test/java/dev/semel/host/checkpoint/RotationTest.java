package dev.semel.host.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.host.checkpoint.Rotation.Pace;
import dev.semel.host.port.HostSettings;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RotationTest {
  private static final long TURN_NANOS = HostSettings.DEFAULTS.checkpointNanos() / 8;

  private final Rotation rotation = new Rotation(8, HostSettings.DEFAULTS);

  @BeforeEach
  void begin() {
    rotation.begin(0);
  }

  @Test
  void turnsFillTheTimeOfARound() {
    for (int group = 0; group < 8; group++) {
      assertThat(take(group * TURN_NANOS, Pace.EVEN)).containsExactly(group);
      assertThat(rotation.end()).isEqualTo(group == 7);
    }
    assertThat(take(100 * TURN_NANOS, Pace.ALL_AT_ONCE)).isEmpty();
  }

  @Test
  void turnsThatAreLateOrEarlyWaitForAWriter() {
    assertThat(take(100 * TURN_NANOS, Pace.EVEN)).containsExactly(0, 1, 2, 3);
    rotation.end();
    assertThat(take(0, Pace.EARLY)).containsExactly(4);
  }

  @Test
  void aRoundThatMustHurryStartsTheRest() {
    assertThat(take(TURN_NANOS, Pace.EVEN)).containsExactly(0, 1);
    assertThat(take(TURN_NANOS, Pace.ALL_AT_ONCE)).containsExactly(2, 3, 4, 5, 6, 7);
  }

  private List<Integer> take(long nowNanos, Pace pace) {
    List<Integer> groups = new ArrayList<>();
    for (int group; (group = rotation.take(nowNanos, pace)) >= 0; ) {
      groups.add(group);
    }
    return groups;
  }
}
