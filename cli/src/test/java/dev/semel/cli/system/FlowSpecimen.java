package dev.semel.cli.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.semel.cli.Semel;
import dev.semel.client.SemelClient;
import dev.semel.host.status.ArchiveStatus.State;
import dev.semel.http.HttpRequest;
import dev.semel.http.Transport;
import dev.semel.http.server.HttpServer;
import dev.semel.http.server.Responder;
import dev.semel.http.server.ServerOptions;
import dev.semel.processes.JavaProcess;
import dev.semel.processes.LocalCluster;
import dev.semel.receiver.Outcome;
import dev.semel.server.config.FreePorts;
import dev.semel.server.fixtures.FencedService;
import dev.semel.storage.Folders;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Pattern;

/**
 * A cluster, its archive and its receiver, whose files hold {@link OpenFlows} of a jar and of a
 * worker. Released specimens are checked against it, so what it expects of them must not change.
 */
final class FlowSpecimen implements AutoCloseable {
  private static final List<Integer> NODES = List.of(1, 2, 3);

  /** The paths that do not reach the receiver while the specimen is written. */
  private static final Pattern UNSENT = Pattern.compile(".*/(unsent|slow-.*/undo)");

  final LocalCluster cluster;

  private final List<String> actions = new CopyOnWriteArrayList<>();
  private final EventLoopGroup loops = Transport.loops("service", 1);
  private final FencedService service;
  private final HttpServer server;
  private final Process worker;
  private final SemelClient client;
  private final List<OpenFlows> flows;
  private volatile boolean obstructing;

  /**
   * Starts the receiver and the worker, and no node yet.
   *
   * @param sdk the built TypeScript package that the worker uses
   */
  FlowSpecimen(Path folder, Path sdk) throws IOException {
    service = new FencedService(folder.resolve("receiver"), this::act);
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    server = HttpServer.start(loops, anyPort, new ServerOptions(), this::serve);
    int port = FreePorts.next();
    String script = "src/test/frozen-flows/tours.mjs";
    worker =
        new ProcessBuilder("node", script, sdk.toString(), "" + port, "secret")
            .redirectErrorStream(true)
            .redirectOutput(folder.resolveSibling("worker.log").toFile())
            .start();
    cluster = new LocalCluster(folder, Semel.class, JavaProcess.LIGHT_OPTIONS);
    cluster.configure(
        """
      groups = 2
      loops = 1
      destinations.shop = { kind = "fenced", url = "http://127.0.0.1:%d", timeout = "10m", headers.authorization = "Bearer %s" }
      remote.tours = { url = "http://127.0.0.1:%d", token = "secret", timeout = "10s" }
      backup = { url = "archive", key = "a key of at least thirty-two characters" }
      """
            .formatted(server.address().getPort(), FencedService.TOKEN, port),
        NODES.size());
    client = Requests.client(cluster.urls());
    URI node = cluster.urls().getFirst();
    flows = List.of(new OpenFlows("trips", client, node), new OpenFlows("tours", client, node));
  }

  /** Founds the cluster, opens the flows, and kills the nodes. */
  void write() throws Exception {
    obstructing = true;
    cluster.startAll();
    cluster.await(
        status ->
            status.answers().values().stream()
                .noneMatch(node -> node.archive().groups().containsKey(State.ATTACHING)));
    flows.forEach(OpenFlows::write);
    List<String> acted = flows.stream().flatMap(OpenFlows::unanswered).toList();
    await().atMost(LocalCluster.PATIENCE).until(() -> actions.containsAll(acted));
    Thread.sleep(Duration.ofSeconds(3)); // An entry that no call waits for is archived within 1 s.
    cluster.close();
  }

  /** Starts the nodes on what {@link #write} left, and sees each call that is due act once. */
  void checkFinishing() throws Exception {
    for (int id : NODES) {
      Specimen.readdress(cluster, id);
      cluster.start(id);
    }
    flows.forEach(OpenFlows::checkStored);
    // What was unpacked is a copy, and calls wait for the archive itself.
    Specimen.run(cluster, "backup", "detach");
    List<String> due = flows.stream().flatMap(OpenFlows::finish).toList();
    await()
        .atMost(LocalCluster.PATIENCE)
        .untilAsserted(() -> assertThat(actions).containsExactlyInAnyOrderElementsOf(due));
  }

  /** Replaces every node's files by a take-over. A copy is incomplete, so its calls are held. */
  void checkRestoring() throws Exception {
    for (int id : NODES) {
      Folders.delete(cluster.data(id));
      String data = cluster.data(id).toString();
      Specimen.run(cluster, "restore", "--take-over", "--id", "" + id, "--data", data);
      cluster.start(id);
    }
    flows.forEach(OpenFlows::checkStored);
    assertThat(actions).isEmpty();
  }

  @Override
  public void close() throws IOException {
    client.close();
    cluster.close();
    worker.destroyForcibly();
    server.close();
    service.close();
    loops.shutdownGracefully();
  }

  private void serve(HttpRequest request, Responder responder) {
    if (obstructing && request.path().endsWith("/unanswered")) {
      // It is noted only once the receiver has it on disk.
      service.serve(request, _ -> note(request));
    } else if (!(obstructing && UNSENT.matcher(request.path()).matches())) {
      service.serve(request, responder::respond);
    }
  }

  private Outcome act(HttpRequest request) {
    if (!obstructing) {
      note(request);
    }
    return Outcome.of(obstructing && request.path().endsWith("/declined") ? 402 : 200, "{}");
  }

  private void note(HttpRequest request) {
    actions.add(request.path() + " " + new String(request.body(), UTF_8));
  }
}
