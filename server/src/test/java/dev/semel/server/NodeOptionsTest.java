package dev.semel.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.server.config.ClusterFile;
import dev.semel.server.map.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The rules on exposure. Nothing here opens a socket. */
class NodeOptionsTest {
  private static final Address LOOPBACK = Address.parse("127.0.0.1:7001");
  private static final Address EVERYWHERE = Address.parse("0.0.0.0:7001");

  @TempDir Path folder;

  @Test
  void anUnprotectedNodeListensOnLoopbackAlone() throws IOException {
    assertThat(options("", null, false).listenFor(LOOPBACK)).isEqualTo(LOOPBACK.resolve());
    assertThatThrownBy(() -> options("", null, false).listenFor(EVERYWHERE))
        .hasMessageContainingAll("refusing to listen on 0.0.0.0", "semel certs", "--insecure");
    assertThatThrownBy(() -> options("", "0.0.0.0", false).listenFor(LOOPBACK))
        .hasMessageContaining("refusing");
    assertThatThrownBy(() -> options("", null, false).checkExposures(List.of("no token")))
        .hasMessageContainingAll("no token", "--insecure");
  }

  @Test
  void credentialsOrConsentLiftThat() throws IOException {
    assertThat(options("security.directory = 'certs'", null, false).listenFor(EVERYWHERE))
        .isEqualTo(EVERYWHERE.resolve());
    assertThat(options("", "0.0.0.0", true).listenFor(LOOPBACK)).isEqualTo(EVERYWHERE.resolve());
  }

  private NodeOptions options(String settings, String bind, boolean insecure) throws IOException {
    Path file = folder.resolve("cluster.toml");
    String node = "\n[[nodes]]\nid = 1\nhttp = '127.0.0.1:7001'\npeer = '127.0.0.1:7101'\n";
    Files.writeString(file, settings + node);
    return new NodeOptions(file, ClusterFile.read(file), 1, folder, bind, insecure);
  }
}
