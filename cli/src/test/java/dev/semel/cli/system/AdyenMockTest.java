package dev.semel.cli.system;

import static dev.semel.cli.system.Requests.command;
import static dev.semel.cli.system.Requests.result;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.semel.app.json.ValueJson;
import dev.semel.cli.Semel;
import dev.semel.client.Call;
import dev.semel.client.SemelClient;
import dev.semel.http.Transport;
import dev.semel.http.server.HttpServer;
import dev.semel.http.server.ServerOptions;
import dev.semel.processes.JavaProcess;
import dev.semel.processes.LocalCluster;
import dev.semel.server.admin.ClusterStatus;
import dev.semel.server.fixtures.Manual;
import io.netty.channel.EventLoopGroup;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The manual's Adyen table, on three real nodes. */
@Timeout(300)
class AdyenMockTest {
  /** For each payment's reference, what the application must hear. */
  private static final Map<String, String> OUTCOMES =
      Map.of(
          "Authorised", "succeeded",
          "Authorised slow", "succeeded",
          "Authorised unavailable", "succeeded",
          "Refused", "refused",
          "Refused slow", "refused",
          "Error", "refused",
          "invalid", "refused",
          "Received", "pending");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  @Test
  void eachPaymentIsMadeOnceAndTheApplicationHearsItsTrueResult() throws Exception {
    AdyenMock adyen = new AdyenMock();
    EventLoopGroup loops = Transport.loops("adyen", 1);
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    Files.writeString(folder.resolve("adyen.key"), AdyenMock.API_KEY);
    try (HttpServer server = HttpServer.start(loops, anyPort, new ServerOptions(), adyen);
        LocalCluster cluster = new LocalCluster(folder, Semel.class, JavaProcess.LIGHT_OPTIONS)) {
      String origin = "http://127.0.0.1:" + server.address().getPort();
      String table =
          "settings.outbox.destinations = 'adyen/'\n[destinations.adyen]\n"
              + Manual.settings("adyen", origin, "adyen.key");
      cluster.configure("groups = 1\nloops = 1\n" + table + "timeout = '5s'\n", 3).startAll();
      cluster.await(ClusterStatus::healthy);
      try (SemelClient client = Requests.client(cluster.urls())) {
        OUTCOMES.keySet().forEach(reference -> pay(client, reference));

        await()
            .atMost(LocalCluster.PATIENCE)
            .untilAsserted(() -> assertThat(openStates(cluster)).containsExactly("unknown"));

        OUTCOMES.forEach(
            (reference, state) ->
                assertThat(outcome(client, reference)).as(reference).isEqualTo(state));
      }
    } finally {
      loops.shutdownGracefully();
    }
    assertThat(adyen.payments).doesNotHaveDuplicates().hasSize(OUTCOMES.size() - 1);
  }

  private static void pay(SemelClient client, String reference) {
    String effect = "{'name':'pay','destination':'adyen','body':{'reference':'" + reference + "'}}";
    Call order = command("outbox", reference, "transact", "{'effects':[" + effect + "]}");
    assertThat(client.send(order).join().status()).isEqualTo(200);
  }

  private static String outcome(SemelClient client, String reference) {
    Call query = Call.query("outbox", reference, "outcome", "name", "pay");
    return result(client.send(query).join()).path("state").asText();
  }

  private List<String> openStates(LocalCluster cluster) throws Exception {
    String listed =
        Program.semel(folder, "effects", "list", "--json", "--config=" + cluster.config());
    return ValueJson.read(listed.getBytes(UTF_8), JsonNode.class).findValuesAsText("state");
  }
}
