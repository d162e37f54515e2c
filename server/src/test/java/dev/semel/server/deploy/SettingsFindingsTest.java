package dev.semel.server.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.app.Handlers;
import dev.semel.format.JarSettings;
import dev.semel.server.config.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SettingsFindingsTest {
  @TempDir private Path folder;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          api-key        | 0123456789abcdef                  | true
          dbPassword     | correct horse                     | true
          database       | postgres://shop:sesame@db/shop    | true
          database       | jdbc:mysql://db/x?password=sesame | true
          signer         | -----BEGIN RSA PRIVATE KEY-----   | true
          stripe         | sk_live_0123456789                | true
          api-key        | ${env:SHOP_KEY}                   | false
          token          | Bearer prefix ${file:token}       | false
          database       | postgres://shop:${env:PW}@db/shop | false
          url            | https://shop.example:8443/a@b     | false
          token-lifetime | 86400000ms                        | false
          needs-password | false                             | false
          partition-key  | customer-number                   | false
          """)
  void aLiteralSecretIsFoundAndNotShown(String name, String value, boolean isSecret) {
    List<String> found =
        SettingsFindings.secretsIn(new JarSettings(Map.of("shop", Map.of(name, value))));
    assertThat(found)
        .hasSize(isSecret ? 1 : 0)
        .allSatisfy(it -> assertThat(it).contains(name, "${env:NAME}").doesNotContain(value));
  }

  @Test
  void aClusterFileHasAFindingForEachThingThatADeploymentRefuses() throws IOException {
    ClusterFile file =
        ClusterFile.read(
            write(
                """
                settings.outbox.destinations = "sms"
                settings.billing = { fee = 30, fees = 40 }
                settings.gone = { password = "correct horse", text = "%s" }
                [[nodes]]
                id = 1
                http = "127.0.0.1:1"
                peer = "127.0.0.1:2"
                """
                    .formatted("x".repeat(SettingsFindings.MOST_BYTES))));
    Handlers billing =
        new Handlers(new DeploymentKeeperTest.Billing(), file.settingsOf("billing"), Set.of());

    assertThat(SettingsFindings.of(file, Map.of("billing", billing)))
        .satisfiesExactly(
            it -> assertThat(it).startsWith("settings.billing.fees is not a setting"),
            it -> assertThat(it).startsWith("settings.gone names no application"),
            it -> assertThat(it).startsWith("settings.gone.password looks like a secret"),
            it -> assertThat(it).contains("over 32 KiB"));
  }

  @Test
  void aFileOfSettingsMayHaveNoOtherTable() {
    assertThatThrownBy(() -> ClusterFile.settingsToDeploy(write("[setings.billing]\nfee = 30")))
        .hasMessageContaining("setings");
  }

  @Test
  void aFileThatSaysNothingOfSettingsDoesNotRemoveThemAll() throws IOException {
    String cluster = "[[nodes]]\nid = 1\nhttp = '127.0.0.1:1'\npeer = '127.0.0.1:2'\n";
    for (String text : List.of("", cluster, cluster + "[settings.outbox]\n")) {
      assertThatThrownBy(() -> ClusterFile.settingsToDeploy(write(text)))
          .hasMessageContaining("has no settings of a jar");
    }
    for (String text : List.of("settings = {}", cluster + "[settings.billing]")) {
      assertThat(ClusterFile.settingsToDeploy(write(text))).isEqualTo(JarSettings.NONE);
    }
  }

  private Path write(String text) throws IOException {
    return Files.writeString(folder.resolve("file.toml"), text);
  }
}
