package dev.semel.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.server.map.Address;
import dev.semel.server.map.NodeEntry;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialsTest {
  @Test
  void aChainEndsWithItsEarliestCertificateWhereverThatStands(@TempDir Path folder)
      throws Exception {
    Credentials files = new Credentials(folder);
    Address address = new Address("127.0.0.1", 1);
    Authority.complete(
        files, List.of(new NodeEntry(1, address, address, "", NodeEntry.State.ACTIVE)));
    Instant earlier = Credentials.read(files.certificate(1)).getNotAfter().toInstant();
    Files.writeString(
        files.certificate(2),
        Files.readString(files.authority()) + Files.readString(files.certificate(1)));

    assertThat(files.expiry(1)).isEqualTo(earlier);
    assertThat(files.expiry(2)).isEqualTo(earlier);
  }
}
