package dev.semel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.server.admin.ClusterStatus;
import dev.semel.server.config.FreePorts;
import dev.semel.server.map.Address;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 1 restarts with another HTTP address in its cluster file. */
class NewAddressTest extends ProcessTest {
  private Address old;

  @BeforeEach
  void found() throws Exception {
    cluster.configure(CopiedFoldersTest.ONE_GROUP, 3).startAll();
    old = cluster.file().nodes().getFirst().http();
  }

  private void restartTheFirstNodeAt(String next) throws Exception {
    String file = Files.readString(cluster.config());
    Files.writeString(cluster.config(), file.replace("\"" + old + "\"", "\"" + next + "\""));
    cluster.start(1);
    cluster.await(ClusterStatus::ready);
  }

  @Test
  void whileTheOldAddressStillLeadsToItStatusShowsTheDifferenceAndOnlyAnOperatorEndsIt()
      throws Exception {
    restartTheFirstNodeAt("localhost:" + old.port());

    Run.on(cluster, "status", "--wait").succeeded();
    assertThat(Run.on(cluster, "status").exitedWith(3).out())
        .contains("Nodes [1] are not at the map's addresses", "file that those nodes run with");

    Run.on(cluster, "nodes", "add", "1").succeeded();

    cluster.await(ClusterStatus::ready);
    Run.on(cluster, "status").succeeded();
  }

  @Test
  void aNodeThatStayedForwardsToIt() throws Exception {
    restartTheFirstNodeAt("127.0.0.1:" + FreePorts.next());
    Run.on(cluster, "nodes", "drain", "2").succeeded();
    Run.on(cluster, "nodes", "drain", "3").succeeded();
    cluster.await(it -> it.ledBy(1) == 1);

    URI query =
        URI.create("http://" + cluster.file().nodes().get(1).http() + "/v1/apps/outbox/k/version");
    try (HttpClient http = HttpClient.newHttpClient()) {
      assertThat(
              http.send(HttpRequest.newBuilder(query).build(), BodyHandlers.discarding())
                  .statusCode())
          .isEqualTo(200);
    }
  }
}
