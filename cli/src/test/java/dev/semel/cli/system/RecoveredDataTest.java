package dev.semel.cli.system;

import static dev.semel.cli.system.Requests.result;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.semel.cli.Semel;
import dev.semel.client.Answer;
import dev.semel.client.Call;
import dev.semel.client.SemelClient;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.Transport;
import dev.semel.http.server.HttpServer;
import dev.semel.http.server.Responder;
import dev.semel.http.server.ServerOptions;
import dev.semel.processes.JavaProcess;
import dev.semel.processes.LocalCluster;
import dev.semel.server.Ports;
import dev.semel.server.admin.ClusterStatus;
import dev.semel.storage.Folders;
import io.netty.channel.EventLoopGroup;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Folders that went through build 2521bc68's {@code semel recover} twice, which left node 3 out.
 * {@code src/test/upgrade/write_recovered.py} had that build write them.
 */
@Timeout(300)
class RecoveredDataTest {
  private static final Path RECOVERED = Path.of("src/test/upgrade/recovered-2521bc68.zip");

  private static final String SETTINGS =
      """
      groups = 1
      loops = 1
      settings.outbox.destinations = "sms"
      destinations.sms = { kind = "at-most-once", provider = "http-status", url = "URL" }
      """;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  private final EventLoopGroup loops = Transport.loops("service", 1);
  private final List<String> texts = new CopyOnWriteArrayList<>();
  private LocalCluster cluster;
  private SemelClient client;

  @BeforeEach
  void unpack() throws Exception {
    FrozenDataTest.unpack(RECOVERED, folder);
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    HttpServer service = HttpServer.start(loops, anyPort, new ServerOptions(), this::serve);
    cluster = new LocalCluster(folder, Semel.class, JavaProcess.LIGHT_OPTIONS);
    cluster.configure(
        SETTINGS.replace("URL", "http://127.0.0.1:" + service.address().getPort()), 3);
    for (int node = 1; node <= 3; node++) {
      Specimen.readdress(cluster, node);
    }
    client = Requests.client(cluster.urls().subList(0, 2));
  }

  @AfterEach
  void stop() {
    client.close();
    cluster.close();
    loops.shutdownGracefully();
  }

  @Test
  void theyOpenWholeAndShutOutTheNodeThatWasLeftOut() throws Exception {
    for (int node : List.of(3, 1, 2)) {
      cluster.start(node);
    }
    await()
        .atMost(LocalCluster.PATIENCE)
        .until(() -> cluster.node(3).output().contains("left node 3 out"));
    cluster.await(ClusterStatus::serving);
    assertKeptHistory();

    String config = cluster.config().toString();
    assertThat(Semel.execute(Ports.REAL, "destinations", "resume", "sms", "--config", config))
        .isZero();
    assertThat(Semel.execute(Ports.REAL, "destinations", "release", "sms", "--config", config))
        .isZero();
    await().atMost(LocalCluster.PATIENCE).until(() -> texts.contains("/logged"));

    cluster.node(3).kill();
    Folders.delete(cluster.data(3));
    for (int boot = 0; boot < 2; boot++) {
      cluster.start(3);
      cluster.await(ClusterStatus::healthy);
    }
    assertKeptHistory();
    assertThat(texts).as("the effects that a copy held stay in doubt").containsExactly("/logged");
    assertThat(cluster.node(1).output()).doesNotContain("new disk identity");
  }

  private void assertKeptHistory() {
    for (String key : List.of("copied", "stored", "logged")) {
      assertThat(result(note(key)).path("value").asText()).isEqualTo(key);
    }
    assertThat(result(note("lost")).path("value").asText()).isNotEqualTo("lost");
  }

  private Answer note(String key) {
    return client.send(Call.query("outbox", key, "record", "name", "note")).join();
  }

  private void serve(HttpRequest request, Responder responder) {
    if (request.method().equals("POST")) {
      texts.add(request.path());
    }
    responder.respond(HttpResponse.text(200, ""));
  }
}
