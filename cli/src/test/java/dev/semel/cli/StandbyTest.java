package dev.semel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.semel.client.Call;
import dev.semel.client.SemelClient;
import dev.semel.processes.BucketServer;
import dev.semel.processes.JavaProcess;
import dev.semel.processes.LocalCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Real clusters and followers. The service acts on every call that it gets. */
class StandbyTest extends ProcessTest {
  private final List<String> calls = new CopyOnWriteArrayList<>();
  private final List<AutoCloseable> running = new ArrayList<>();
  private HttpServer service;
  private String settings;

  @BeforeEach
  void startService() throws IOException {
    service = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    service.createContext(
        "/",
        call -> {
          calls.add(call.getRequestURI().getPath());
          call.sendResponseHeaders(200, -1);
          call.close();
        });
    service.start();
  }

  @AfterEach
  void stop() throws Exception {
    for (AutoCloseable each : running.reversed()) {
      each.close();
    }
    service.stop(0);
  }

  @Test
  void aStandbyOfAFolderTakesOverAndRepeatsNoCall() throws Exception {
    followAndTakeOver("url = \"%s/archive\"\n".formatted(folder));
  }

  @Test
  @Tag("external")
  void aStandbyOfABucketTakesOverAndRepeatsNoCall() throws Exception {
    BucketServer server = new BucketServer(folder.resolve("bucket"));
    running.add(server);
    followAndTakeOver(server.settings());
  }

  @Test
  void aStandbyGoesOnWithTheHistoryThatOtherNodesHaveRestored() throws Exception {
    start("url = \"%s/archive\"\n".formatted(folder));
    LocalCluster standby = newSite("standby");
    JavaProcess follower = follow(standby, 1);
    awaitOutput(follower, "is current");
    cluster.close();
    LocalCluster next = newSite("restored");
    for (int node = 1; node <= 3; node++) {
      restore(next, node, "--take-over").succeeded();
    }
    String history = next.startAll().map().cluster();

    eventually(
        () ->
            assertThat(Run.on(next, "backup", "status").out())
                .containsPattern("Node 1 of the standby of " + history + " is \\d+ s behind"));
    follower.kill();
    Run.on(next, "backup", "forget-standby").succeeded();
    assertThat(Run.on(next, "backup", "status").out()).doesNotContain("standby");
  }

  private void followAndTakeOver(String place) throws Exception {
    start(place);
    order(cluster, "a");
    LocalCluster standby = newSite("standby");
    List<JavaProcess> followers =
        List.of(follow(standby, 1), follow(standby, 2), follow(standby, 3));
    for (JavaProcess each : followers) {
      awaitOutput(each, "is current");
    }
    order(cluster, "b");
    followers.getFirst().kill();
    eventually(
        () ->
            assertThat(Run.on(cluster, "status", "--json").out())
                .containsPattern("\"standbyLagMillis\" ?: ?\\{\\s*\"1\""));
    awaitCalls("a", "b");
    Run.on(cluster, "destinations", "pause", "pay").succeeded();
    order(cluster, "c");
    Run.on(cluster, "destinations", "pause", "pay").succeeded(); // It ends once "c" is archived.
    cluster.close();

    assertThat(restore(standby, 1).exitedWith(2).err()).contains("a drill would use up");
    assertThat(restore(standby, 2, "--take-over").exitedWith(1).err())
        .contains("stop its `semel restore --follow`");
    for (int node = 1; node <= 3; node++) {
      // The other followers end by themselves, once the first node has stored the plan.
      followers.get(node - 1).process().waitFor();
      assertThat(restore(standby, node, "--take-over").succeeded().out())
          .contains("The standby had 4 of those groups");
    }
    assertThat(restore(standby, 1, "--follow").exitedWith(2).err()).contains("a node's data");
    standby.startAll();
    Run.on(standby, "destinations", "release", "--all").succeeded();
    Run.on(standby, "destinations", "resume", "pay").succeeded();
    for (String name : List.of("a", "b", "c", "d")) {
      order(standby, name);
    }
    eventually(() -> assertThat(calls).contains("/d-2"));
    assertThat(calls).doesNotHaveDuplicates();
    Run.on(standby, "backup", "verify").succeeded();
  }

  private void start(String place) throws Exception {
    Path key = folder.resolve("backup.key");
    Run.of("backup", "key", key.toString()).succeeded();
    settings =
        """
        groups = 4
        loops = 1
        settings.outbox.destinations = "pay"
        destinations.pay = { kind = "at-most-once", provider = "http-status", timeout = "5s", url = "http://127.0.0.1:%d" }
        [backup]
        key = "${file:%s}"
        %s
        """
            .formatted(service.getAddress().getPort(), key, place);
    cluster.configure(settings, 3).startAll();
    eventually(() -> Run.on(cluster, "backup", "status").succeeded());
  }

  private LocalCluster newSite(String name) throws IOException {
    LocalCluster site =
        new LocalCluster(folder.resolve(name), Semel.class, JavaProcess.LIGHT_OPTIONS);
    running.add(site);
    return site.configure(settings, 3);
  }

  private JavaProcess follow(LocalCluster site, int node) throws IOException {
    JavaProcess follower = startFollower(site, node);
    running.add(follower);
    return follower;
  }

  static JavaProcess startFollower(LocalCluster site, int node) throws IOException {
    return new JavaProcess(
        JavaProcess.LIGHT_OPTIONS,
        Semel.class,
        List.of(
            "restore",
            "--follow",
            "--id=" + node,
            "--data=" + site.data(node),
            "--config=" + site.config()),
        site.config().resolveSibling("follower-" + node + ".log"));
  }

  private static void awaitOutput(JavaProcess process, String text) {
    eventually(() -> assertThat(process.output()).contains(text));
  }

  static Run restore(LocalCluster site, int node, String... options) {
    Stream<String> command = Stream.of("restore", "--id=" + node, "--data=" + site.data(node));
    return Run.on(site, Stream.concat(command, Stream.of(options)).toArray(String[]::new));
  }

  private static void order(LocalCluster on, String name) throws IOException {
    String body =
        """
        {"effects": [{"destination": "pay", "path": "/%1$s-1", "then": [{"destination": "pay", "path": "/%1$s-2"}]}]}
        """
            .formatted(name);
    try (SemelClient client =
        SemelClient.builder(on.urls()).threads(1).deadline(LocalCluster.PATIENCE).build()) {
      Call call = Call.command("outbox", name, "transact", name, body.getBytes(UTF_8));
      assertThat(client.send(call).join().status()).isEqualTo(200);
    }
  }

  private void awaitCalls(String... orders) {
    eventually(
        () -> assertThat(calls).containsAll(Stream.of(orders).map(it -> "/" + it + "-2").toList()));
  }
}
