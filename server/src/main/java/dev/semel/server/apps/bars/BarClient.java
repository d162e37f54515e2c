package dev.semel.server.apps.bars;

import dev.semel.server.admin.OperatorClient;
import dev.semel.server.map.NodeEntry;
import dev.semel.server.map.StatusJson;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;

/** Calls {@link BarRoutes} at other nodes, for a node or for the command line. */
public record BarClient(OperatorClient client, String cluster) {
  /** So many fit a request's body, even if their keys are the longest and wholly escaped. */
  private static final int BARS_PER_REQUEST = 16;

  /** Gives a node some bars, or none, and completes with all that it then knows. */
  public CompletableFuture<BarList> exchange(NodeEntry node, BarList given) {
    return given.bars().stream()
        .gather(Gatherers.windowFixed(BARS_PER_REQUEST))
        .map(some -> post(node, new BarList(some)))
        .reduce((first, second) -> first.thenCombine(second, BarList::merge))
        .orElseGet(() -> post(node, given));
  }

  private CompletableFuture<BarList> post(NodeEntry node, BarList given) {
    String target = BarRoutes.PATH + "?cluster=" + cluster;
    return client
        .post(node, target, StatusJson.write(given))
        .thenApply(body -> StatusJson.read(body, BarList.class));
  }
}
