package dev.semel.server.rehearsal;

import static java.util.Objects.requireNonNull;

import dev.semel.api.Application;
import dev.semel.host.port.Jit;
import dev.semel.host.port.Network;
import dev.semel.server.Node;
import dev.semel.server.NodeOptions;
import dev.semel.server.Ports;
import dev.semel.server.admin.ClusterAdmin;
import dev.semel.server.admin.ClusterStatus;
import dev.semel.server.config.ClusterFile;
import dev.semel.server.destinations.DestinationSettings;
import dev.semel.server.security.Authority;
import dev.semel.server.security.Credentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Three nodes and a service in this process. They use real sockets and files, because that code
 * must be warm too. They share no address, jar or secret with the real cluster, and trust only an
 * authority of their own, so nothing real can mistake them for itself or be reached by them.
 */
final class MockCluster implements AutoCloseable {
  private static final String HOST = ReservedPorts.HOST;
  private static final int NODES = 3;

  private final Path config;
  private final ClusterFile file;
  private final int servicePort;
  private final Map<Integer, Node> nodes = new ConcurrentHashMap<>();
  private @Nullable MockService service;
  private volatile @Nullable Throwable failure;
  private volatile Pause pause = new Pause(0, 0);

  private record Pause(int node, long endNanos) {}

  /** Starts nothing yet. Its destinations are of the kinds that the real cluster has. */
  MockCluster(ClusterFile real, Path folder, ReservedPorts ports) throws IOException {
    servicePort = ports.next();
    StringBuilder text = new StringBuilder("groups = 6\nloops = 2\nsecurity.directory = 'certs'\n");
    for (int id = 1; id <= NODES; id++) {
      text.append(
          "[[nodes]]\nid = %s\nhttp = '%s:%s'\npeer = '%s:%s'\n"
              .formatted(id, HOST, ports.next(), HOST, ports.next()));
    }
    real.destinations().stream().map(this::tableLike).distinct().forEach(text::append);
    config = Files.writeString(folder.resolve("cluster.toml"), text);
    file = ClusterFile.read(config);
  }

  ClusterFile file() {
    return file;
  }

  void start(Duration patience) throws Exception {
    Credentials credentials = requireNonNull(file.credentials());
    Authority.complete(credentials, file.nodes());
    service = new MockService();
    service.listen(
        new InetSocketAddress(InetAddress.ofLiteral(HOST), servicePort), credentials.serverTls(1));
    for (int id = 1; id <= NODES; id++) {
      start(id);
    }
    try (ClusterAdmin admin = new ClusterAdmin(file)) {
      admin.found(patience);
      admin.await(ClusterStatus::healthy, patience);
    }
  }

  void start(int id) throws IOException {
    Path data = config.resolveSibling("node-" + id);
    NodeOptions options = new NodeOptions(config, file, id, data, null, false);
    nodes.put(id, Node.start(options, new MockPorts(id), Jit.NONE));
  }

  /** Each of the node's loops stands still from when it next sends something. */
  void pause(int id, Duration length) {
    pause = new Pause(id, System.nanoTime() + length.toNanos());
  }

  void kill(int id) throws IOException {
    requireNonNull(nodes.remove(id)).close();
  }

  void handOver(int id) {
    requireNonNull(nodes.get(id)).stop();
  }

  @Override
  public void close() throws IOException {
    try (var _ = service;
        var _ = nodes.remove(1);
        var _ = nodes.remove(2);
        var _ = nodes.remove(3)) {
      if (failure != null) {
        throw new IOException("a made-up node failed: " + failure, failure);
      }
    }
  }

  private String tableLike(DestinationSettings real) {
    String kind =
        switch (real.kind()) {
          case FENCED -> "'fenced'";
          case IDEMPOTENCY_KEY ->
              "'idempotency-key'\nprovider = 'http-status'\nkey-lifetime = '1h'";
          case AT_MOST_ONCE -> "'at-most-once'\nprovider = 'http-status'";
        };
    String http = real.usesHttp2() ? "2" : "1.1";
    return "[destinations.%s-%s]\nurl = 'https://%s:%s'\ntls.authority = 'certs/ca.pem'\nhttp = '%s'\nkind = %s\n"
        .formatted(real.kind(), http.charAt(0), HOST, servicePort, http, kind);
  }

  private final class MockPorts implements Ports {
    private final int id;

    MockPorts(int id) {
      this.id = id;
    }

    @Override
    public List<Application> applications(List<Application> real) {
      return List.of(new MockShop());
    }

    @Override
    public Network network(Network real) {
      return (node, channel, frame, length) -> {
        while (pause.node == id && pause.endNanos - System.nanoTime() > 0) {
          LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
        }
        real.send(node, channel, frame, length);
      };
    }

    @Override
    public void halt(Throwable cause) {
      // The tasks of a node that is being closed fail as its threads end.
      if (nodes.containsKey(id)) {
        failure = cause;
      }
    }
  }
}
