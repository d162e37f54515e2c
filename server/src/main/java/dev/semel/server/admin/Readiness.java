package dev.semel.server.admin;

import dev.semel.server.api.Access;
import dev.semel.server.api.Router;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.NodeEntry;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Gathers what a node needs to judge itself as {@code semel status} judges it. */
public record Readiness(
    Supplier<NodeStatus> own,
    Supplier<@Nullable ClusterMap> map,
    Function<NodeEntry, CompletableFuture<NodeStatus>> peers) {
  /** Together these outlast a hand-over, and are half of the time that a probe is given. */
  private static final int REPEATS = 10;

  private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  public void addTo(Router router, Executor blocking) {
    router.add("GET", AdminRoutes.READY, Access.OPEN, AdminRoutes.probe(blocking, this::whyNot));
  }

  /** It blocks while a group changes its view, and while it asks peers about a silent member. */
  Optional<String> whyNot() {
    NodeStatus status = own.get();
    for (int i = 0; i < REPEATS && isChangingView(status); i++) {
      LockSupport.parkNanos(PAUSE_NANOS);
      status = own.get();
    }
    int self = status.node();
    NodeStatus settled = status;
    List<NodeEntry> asked =
        status.neededAndMissed().isEmpty() || status.whyNotReady(map.get()).isPresent()
            ? List.of()
            : status.nodes().stream()
                .filter(it -> it.id() != self && settled.hears(it.id()))
                .toList();
    return status.whyNotReady(map.get(), NodeStatuses.of(asked, peers).answers().values());
  }

  private static boolean isChangingView(NodeStatus status) {
    return status.groups().stream().anyMatch(it -> it.state().equals("view-change"));
  }
}
