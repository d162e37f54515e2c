package dev.semel.server.apps.bars;

import dev.semel.server.admin.OperatorClient;
import dev.semel.server.map.NodeEntry;
import dev.semel.server.map.StatusJson;
import java.util.concurrent.CompletableFuture;

/** Calls {@link BarRoutes} at other nodes, for a node or for the command line. */
public record BarClient(OperatorClient client, String cluster) {
  /** Gives a node some bars, or none, and completes with all that it then knows. */
  public CompletableFuture<BarList> exchange(NodeEntry node, BarList given) {
    String target = BarRoutes.PATH + "?cluster=" + cluster;
    return client
        .post(node, target, StatusJson.write(given))
        .thenApply(body -> StatusJson.read(body, BarList.class));
  }
}
