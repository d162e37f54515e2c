package dev.semel.cli.backup;

import dev.semel.backup.layout.Shortfall;
import dev.semel.host.status.ArchiveStatus;
import dev.semel.http.HttpResponse;
import dev.semel.server.admin.ClusterAdmin;
import dev.semel.server.admin.NodeStatus;
import dev.semel.server.admin.OperatorClient;
import dev.semel.server.admin.TakeOverRoutes;
import dev.semel.server.config.ClusterFile;
import dev.semel.server.map.Address;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.NodeEntry;
import dev.semel.server.map.StatusJson;
import dev.semel.server.restore.Planner;
import dev.semel.server.settings.BadSetting;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;

/**
 * Reads the status of the old cluster's nodes, with the credentials of a cluster file.
 *
 * @param mustHear whether to throw if a node runs, but cannot be asked
 */
public record SurvivingNodes(ClusterFile file, boolean mustHear) implements Planner.Survivors {
  private static final int PATIENCE_MILLIS = 3_000;

  private record Witness(NodeEntry node, NodeStatus status) {}

  @Override
  public List<Shortfall> ask(String history, Map<Integer, String> addresses) throws IOException {
    try (ClusterAdmin admin = new ClusterAdmin(file)) {
      List<NodeEntry> nodes = new ArrayList<>();
      addresses.forEach((id, http) -> nodes.add(nodeAt(id, http)));
      List<Witness> witnesses =
          askEach(
                  nodes,
                  node ->
                      read(admin.client(), node, "/v1/status", NodeStatus.class, true)
                          .filter(status -> history.equals(status.cluster()))
                          .map(status -> new Witness(node, status)))
              .flatMap(Optional::stream)
              .toList();
      String target =
          witnesses.stream()
              .map(it -> String.valueOf(it.status.node()))
              .collect(
                  Collectors.joining(
                      ",", TakeOverRoutes.path(history, TakeOverRoutes.WITNESS) + "?heard=", ""));
      // A node of an earlier release lacks that route, and has said all in its status.
      return askEach(
              witnesses,
              it ->
                  read(admin.client(), it.node, target, ArchiveStatus.class, true)
                      .orElse(it.status.archive())
                      .evidence(it.status.node(), it.status.groupCount()))
          .flatMap(it -> it)
          .toList();
    }
  }

  @Override
  public Map<Integer, String> withAdded(String history, Map<Integer, String> addresses)
      throws IOException {
    try (ClusterAdmin admin = new ClusterAdmin(file)) {
      Map<Integer, String> all = new TreeMap<>(addresses);
      askEach(
              List.copyOf(addresses.entrySet()),
              it ->
                  admin
                      .client()
                      .mapAfter(nodeAt(it.getKey(), it.getValue()), 0)
                      .exceptionally(_ -> Optional.empty())
                      .join())
          .flatMap(Optional::stream)
          .filter(map -> map.cluster().equals(history))
          .max(Comparator.comparingLong(ClusterMap::version))
          .ifPresent(map -> map.nodes().forEach(it -> all.put(it.id(), it.http().toString())));
      return all;
    }
  }

  static NodeEntry nodeAt(int id, String address) {
    Address http = Address.parse(address);
    return new NodeEntry(id, http, http, "", NodeEntry.State.ACTIVE);
  }

  private static <T, R> Stream<R> askEach(List<T> all, Function<T, R> ask) {
    return all.stream().gather(Gatherers.mapConcurrent(Math.max(1, all.size()), ask));
  }

  private <T> Optional<T> read(
      OperatorClient client, NodeEntry node, String target, Class<T> type, boolean isFirstTry) {
    HttpResponse response;
    try {
      response =
          client
              .get(
                  node,
                  target,
                  Duration.ofMillis(isFirstTry ? PATIENCE_MILLIS : 5 * PATIENCE_MILLIS))
              .join();
    } catch (CompletionException failure) {
      if (!mustHear || !answersHandshake(node.http())) {
        return Optional.empty();
      } else if (isFirstTry) {
        return read(client, node, target, type, false); // It runs, and may only have been slow.
      }
      throw unheard(node, OperatorClient.reason(failure));
    }
    if (mustHear && (response.status() == 401 || response.status() == 403)) {
      throw unheard(node, "HTTP " + response.status());
    }
    try {
      return response.status() == 200
          ? Optional.of(StatusJson.read(response.body(), type))
          : Optional.empty();
    } catch (IllegalArgumentException anotherProgram) {
      return Optional.empty();
    }
  }

  private static BadSetting unheard(NodeEntry node, String why) {
    return new BadSetting(
        "node %d of the old cluster seems to run at %s, and may know of calls that the archive lacks, but it cannot be asked (%s). Run this with the old cluster's [security] and its files, or add --incomplete"
            .formatted(node.id(), node.http(), why));
  }

  /**
   * Whether anything replies to the start of a TLS handshake, as a node does with or without TLS.
   * That a connection opens shows less: a proxy or a frozen machine accepts one too.
   */
  private static boolean answersHandshake(Address address) {
    try (Socket socket = new Socket()) {
      socket.connect(address.resolve(), PATIENCE_MILLIS);
      socket.setSoTimeout(PATIENCE_MILLIS);
      SSLEngine engine = SSLContext.getDefault().createSSLEngine();
      engine.setUseClientMode(true);
      ByteBuffer hello = ByteBuffer.allocate(engine.getSession().getPacketBufferSize());
      engine.wrap(ByteBuffer.allocate(0), hello);
      socket.getOutputStream().write(hello.array(), 0, hello.position());
      return socket.getInputStream().read() >= 0;
    } catch (IOException silent) {
      return false;
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
