package dev.semel.server.admin;

import dev.semel.server.api.ClusterAccess;
import dev.semel.server.api.Problem;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.NodeEntry;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Gathers the whole cluster's status on a node. Requests that arrive together share one survey. */
public final class ClusterSurvey {
  private static final int REPEATS = 3;
  private static final long PAUSE_MILLIS = 250;

  private final ClusterAccess cluster;
  private final Supplier<NodeStatus> own;
  private final OperatorClient client;
  private final Executor blocking;

  /** The survey that has been asked for and has not begun. */
  private @Nullable CompletableFuture<ClusterStatus> next;

  public ClusterSurvey(
      ClusterAccess cluster, Supplier<NodeStatus> own, OperatorClient client, Executor blocking) {
    this.cluster = cluster;
    this.own = own;
    this.client = client;
    this.blocking = blocking;
  }

  /** The result of a survey that begins after this call. */
  public synchronized CompletableFuture<ClusterStatus> next() {
    ClusterMap map = cluster.map();
    if (map == null) {
      throw Problem.NOT_READY.raise("this node is in no cluster yet; run `semel init`");
    }
    if (next == null) {
      next = CompletableFuture.supplyAsync(() -> survey(map), blocking);
    }
    return next;
  }

  /** The same, but a group without a primary gets the time that a hand-over takes. */
  CompletableFuture<ClusterStatus> settled() {
    CompletableFuture<ClusterStatus> result = next();
    Executor later =
        CompletableFuture.delayedExecutor(PAUSE_MILLIS, TimeUnit.MILLISECONDS, blocking);
    for (int i = 0; i < REPEATS; i++) {
      result =
          result.thenCompose(
              status ->
                  status.serving()
                      ? CompletableFuture.completedFuture(status)
                      : CompletableFuture.completedFuture(status)
                          .thenComposeAsync(_ -> next(), later));
    }
    return result;
  }

  private ClusterStatus survey(ClusterMap map) {
    synchronized (this) {
      next = null;
    }
    return NodeStatuses.of(map.nodes(), this::ask).statusOf(map);
  }

  private CompletableFuture<NodeStatus> ask(NodeEntry node) {
    return node.id() == cluster.self()
        ? CompletableFuture.completedFuture(own.get())
        : client.status(node);
  }
}
