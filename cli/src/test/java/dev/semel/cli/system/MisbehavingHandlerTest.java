package dev.semel.cli.system;

import static dev.semel.cli.system.Requests.command;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.semel.cli.Semel;
import dev.semel.client.Call;
import dev.semel.client.SemelClient;
import dev.semel.client.SemelException;
import dev.semel.processes.JavaProcess;
import dev.semel.processes.LocalCluster;
import dev.semel.server.admin.ClusterStatus;
import dev.semel.server.fixtures.Blocker;
import dev.semel.server.fixtures.Jars;
import dev.semel.server.fixtures.Spinner;
import java.net.URI;
import java.nio.file.Path;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class MisbehavingHandlerTest {
  private static final String CALM = "{'hang': false}";

  @Test
  @Timeout(300)
  void eachFailsOnlyItsOwnCommandAtWhicheverNodeItIsRetried(@TempDir Path folder) throws Exception {
    Jars.of(folder, Spinner.class);
    Jars.of(folder, Blocker.class);
    try (LocalCluster cluster = new LocalCluster(folder, Semel.class, JavaProcess.LIGHT_OPTIONS)) {
      cluster.configure("groups = 1\nloops = 1\napplications = ['Spinner.jar', 'Blocker.jar']", 3);
      cluster.startAll();
      try (SemelClient client = Requests.client(cluster.urls())) {
        Call spins = command("spinner", "key", "loop", CALM);
        Call blocks = command("blocker", "key", "sleep", "''");
        for (URI node : cluster.urls()) {
          assertThat(failure(client, spins.at(node))).isIn(500, 503);
          assertThat(failure(client, blocks.at(node))).isIn(500, 503);
        }
        ClusterStatus clusterStatus = cluster.await(ClusterStatus::healthy);
        int primary =
            Stream.of(1, 2, 3).filter(id -> clusterStatus.ledBy(id) == 1).findAny().orElseThrow();
        cluster.node(primary).kill();
        assertThat(failure(client, spins)).isEqualTo(500);
        cluster.start(primary);
        assertThat(failure(client, command("spinner", "key", "throw", CALM))).isEqualTo(500);
        assertThat(failure(client, command("spinner", "key", "huge", CALM))).isEqualTo(413);
        assertThat(failure(client, command("blocker", "key", "write", "5"))).isEqualTo(400);

        assertThat(client.send(command("spinner", "key", "greet", CALM)).join().body())
            .asString()
            .isEqualTo("\"hello\"");
        client.send(command("blocker", "key", "write", "'fine'")).join();
        assertThat(client.send(Call.query("blocker", "key", "read")).join().body())
            .asString()
            .isEqualTo("\"fine\"");
      }
      assertThat(cluster.node(1).output() + cluster.node(2).output() + cluster.node(3).output())
          .contains("The command loop of spinner hangs", "Spinner.loop(")
          .contains("The command sleep of blocker hangs");
      assertThat(cluster.await(ClusterStatus::healthy).serving()).isTrue();
    }
  }

  private static int failure(SemelClient client, Call call) {
    Throwable thrown = catchThrowableOfType(CompletionException.class, client.send(call)::join);
    return ((SemelException) thrown.getCause()).status();
  }
}
