package dev.semel.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.host.status.GroupStatus;
import dev.semel.host.status.HostStatus;
import dev.semel.host.wire.NodeHealth;
import dev.semel.server.map.StatusJson;
import java.util.List;
import org.junit.jupiter.api.Test;

class StatusReporterTest {
  @Test
  void aFullDiskIsNamed() {
    assertThat(shortage(0, GroupStatus.arriving(1))).isEqualTo("it is short of disk space");
  }

  @Test
  void aNodeThatIsBehindWithRoomOnItsDiskDoesNotBlameSpace() {
    assertThat(shortage(1 << 30, GroupStatus.arriving(1), GroupStatus.arriving(2)))
        .startsWith("it cannot store the log as fast as it comes")
        .endsWith("2 groups to catch up on");
    assertThat(shortage(1 << 30)).doesNotContain("space", "catch up");
  }

  private static String shortage(long roomBytes, GroupStatus... groups) {
    String json = "{\"shortOfRoom\": true, \"disk\": {\"forCommands\": %d}}".formatted(roomBytes);
    NodeHealth health = StatusJson.read(json.getBytes(UTF_8), NodeHealth.class);
    return StatusReporter.shortage(new HostStatus(1, health, List.of(groups), 0, 0, 0, 0));
  }
}
