package dev.semel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.server.admin.ClusterStatus;
import dev.semel.server.config.FreePorts;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Node 1 has restarted at a new HTTP address, which the map does not have yet. */
class NewAddressTest extends ProcessTest {
  @BeforeEach
  void moveTheFirstNode() throws Exception {
    cluster.configure(CopiedFoldersTest.ONE_GROUP, 3).startAll();
    String old = "\"" + cluster.file().nodes().getFirst().http() + "\"";
    String next = "\"127.0.0.1:" + FreePorts.next() + "\"";
    Files.writeString(cluster.config(), Files.readString(cluster.config()).replace(old, next));
    cluster.start(1);
    cluster.await(ClusterStatus::ready);
  }

  @Test
  void statusShowsItUntilTheMapHasTheAddress() throws Exception {
    Run.on(cluster, "status", "--wait").succeeded();
    assertThat(Run.on(cluster, "status").exitedWith(3).out())
        .contains("Nodes [1] are not at the map's addresses", "file that those nodes run with");

    Run.on(cluster, "nodes", "add", "1").succeeded();

    cluster.await(ClusterStatus::ready);
    Run.on(cluster, "status").succeeded();
  }

  @Test
  @ExpectedToFail("Known issue: ready-while-forwards-fail")
  void aNodeThatStayedForwardsToIt() throws Exception {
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
