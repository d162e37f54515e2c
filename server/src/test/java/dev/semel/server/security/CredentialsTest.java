package dev.semel.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.http.Tls;
import dev.semel.http.TlsContents;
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
  void aNodeOnANewHostIsCertifiedForBoth(@TempDir Path folder) throws Exception {
    Credentials files = new Credentials(folder);
    Authority.complete(files, nodeAt("127.0.0.1"));

    assertThat(Authority.complete(files, nodeAt("new.example"))).contains(files.certificate(1));
    assertThat(Credentials.read(files.certificate(1)).getSubjectAlternativeNames())
        .<Object>extracting(name -> name.get(1))
        .containsExactlyInAnyOrder("127.0.0.1", "new.example");
    assertThat(Authority.complete(files, nodeAt("127.0.0.1"))).isEmpty();
  }

  private static List<NodeEntry> nodeAt(String host) {
    Address address = new Address(host, 1);
    return List.of(new NodeEntry(1, address, address, "", NodeEntry.State.ACTIVE));
  }

  @Test
  void aChainEndsWithItsEarliestCertificateWhereverThatStands(@TempDir Path folder)
      throws Exception {
    Credentials files = new Credentials(folder);
    Authority.complete(files, nodeAt("127.0.0.1"));
    Instant earlier = Credentials.read(files.certificate(1)).getNotAfter().toInstant();
    Files.writeString(
        files.certificate(2),
        Files.readString(files.authority()) + Files.readString(files.certificate(1)));

    for (Path chain : List.of(files.certificate(1), files.certificate(2))) {
      TlsContents contents = TlsContents.read(new Tls(files.authority(), chain, files.key(1)));
      assertThat(TlsChecks.limits(contents).get(chain).getNotAfter()).isEqualTo(earlier);
    }
  }
}
