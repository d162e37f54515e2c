package dev.semel.server.config;

import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.server.map.Address;
import dev.semel.server.settings.BadSetting;
import dev.semel.vsr.port.ReplicaSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterFileTest {
  private static final String SAMPLE =
      """
      groups = 16
      applications = ["apps/shop.jar"]
      idempotency-retention = "2d"

      [[nodes]]
      id = 1
      http = "127.0.0.1:7001"
      peer = "127.0.0.1:7101"
      zone = "Zürich"

      [[nodes]]
      id = 2
      http = "[::1]:7002"
      peer = "localhost:7102"

      [settings.shop]
      limit = 3
      """;

  @TempDir Path folder;

  @Test
  void readsAFileHoweverItWasSaved() throws IOException {
    ClusterFile file = read(SAMPLE);

    assertThat(file.groups()).isEqualTo(16);
    assertThat(file.applications()).containsExactly(folder.resolve("apps/shop.jar"));
    assertThat(file.limits().idempotencyRetention()).isEqualTo(Duration.ofDays(2));
    assertThat(file.node(1).zone()).isEqualTo("zürich");
    assertThat(read(SAMPLE.replace("Zürich", "ZU\u0308RICH "))).isEqualTo(file);
    assertThat(file.node(2).http()).isEqualTo(new Address("[::1]", 7002));
    assertThat(file.writtenSettings().applications())
        .isEqualTo(Map.of("shop", Map.of("limit", "3")));
    assertThat(file.credentials()).isNull();
    assertThat(read("\uFEFF" + SAMPLE.replace("\n", "\r\n"))).isEqualTo(file);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          groups = 16      | group = 16        | group is not a setting; those here are groups,
          groups = 16      | groups = 0        | groups must be a whole number from 1 to 1024
          groups = 16      | groups = "16"     | groups must be a whole number
          groups = 16      | groups = 1.5      | groups must be a whole number
          groups = 16      | groups 16         | not valid TOML at line 1
          "2d"             | "2 weeks"         | idempotency-retention must be a duration
          "2d"             | "5ms"             | idempotency-retention must be from 1s
          groups = 16      | restart-wait = "5ms"   | restart-wait must be from 1s to 365d, or "forever"
          groups = 16      | restart-wait = "never" | restart-wait must be a duration
          ["apps/shop.jar"]| "apps/shop.jar"   | applications must be a list
          id = 2           | id = 1            | two nodes have the id 1
          id = 2           | number = 2        | nodes[2].id is missing
          zone =           | zome =            | nodes[1].zome is not a setting
          localhost:7102   | localhost         | nodes[2].peer is not valid
          localhost:7102   | 10.0.1:7102       | nodes[2].peer is not valid
          localhost:7102   | localhost:70000   | nodes[2].peer is not valid
          localhost:7102   | 127.0.0.1:7001    | node 2 uses 127.0.0.1:7001, which node 1 uses
          [[nodes]]        | [[node]]          | nodes is missing
          limit = 3        | limit = [3]       | settings.shop.limit must be text
          [settings.shop]  | [security]        | security.directory is missing
          """)
  void aMistakeNamesItsSetting(String right, String wrong, String message) {
    assertThatThrownBy(() -> read(SAMPLE.replace(right, wrong)))
        .isInstanceOf(BadSetting.class)
        .hasMessageContainingAll("cluster.toml: ", message);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1.10", "100.0", "0.0000001", "12345678901234567890.5"})
  void anApplicationGetsItsNumberAsWritten(String number) throws IOException {
    assertThat(
            read(SAMPLE.replace("limit = 3", "limit = " + number)).writtenSettings().applications())
        .isEqualTo(Map.of("shop", Map.of("limit", number)));
  }

  @Test
  void theRestartWaitIsAMinuteUnlessSet() throws IOException {
    assertThat(read(SAMPLE).replicaSettings().restartWaitNanos()).isEqualTo(60_000_000_000L);
    assertThat(read("restart-wait = '2m'\n" + SAMPLE).replicaSettings().restartWaitNanos())
        .isEqualTo(120_000_000_000L);
    assertThat(read("restart-wait = 'forever'\n" + SAMPLE).replicaSettings().restartWaitNanos())
        .isEqualTo(ReplicaSettings.FOR_EVER);
  }

  @Test
  void anotherEncodingOrAMissingFileIsNamed() throws IOException {
    Path file = Files.writeString(folder.resolve("wide.toml"), SAMPLE, UTF_16);
    assertThatThrownBy(() -> ClusterFile.read(file)).hasMessageContaining("save it as UTF-8");
    assertThatThrownBy(() -> ClusterFile.read(folder.resolve("absent.toml")))
        .hasMessageContaining("absent.toml: there is no such file");
  }

  private ClusterFile read(String text) throws IOException {
    return ClusterFile.read(Files.writeString(folder.resolve("cluster.toml"), text));
  }
}
