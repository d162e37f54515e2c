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
public final class Readiness {
  /** Together these outlast a hand-over, and are half of the time that a probe is given. */
  private static final int REPEATS = 10;

  private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /**
   * A node with no replica cannot tell which peers are down, so it waits only this long for them.
   */
  private static final long BLIND_WAIT_MILLIS = 1_000;

  private final Supplier<NodeStatus> own;
  private final Supplier<@Nullable ClusterMap> map;
  private final Function<NodeEntry, CompletableFuture<NodeStatus>> peers;

  /**
   * Whether peers have shown that no group counts on a replica which this node lacks. That stays so
   * while it runs, since a node becomes a member only with its replica.
   */
  private volatile boolean holdsAll;

  public Readiness(
      Supplier<NodeStatus> own,
      Supplier<@Nullable ClusterMap> map,
      Function<NodeEntry, CompletableFuture<NodeStatus>> peers) {
    this.own = own;
    this.map = map;
    this.peers = peers;
  }

  public void addTo(Router router, Executor blocking) {
    router.add("GET", AdminRoutes.READY, Access.OPEN, AdminRoutes.probe(blocking, this::whyNot));
  }

  /** It blocks while a group changes its view or a backup lags, and while it asks peers. */
  Optional<String> whyNot() {
    NodeStatus status = own.get();
    for (int i = 0; i < REPEATS && maySoonBeReady(status); i++) {
      LockSupport.parkNanos(PAUSE_NANOS);
      status = own.get();
    }
    ClusterMap current = map.get();
    if (current == null || status.whyNotReady(current).isPresent()) {
      return status.whyNotReady(current);
    }
    NodeStatuses others =
        NodeStatuses.of(
            peersToAsk(status, current),
            status.groups().isEmpty()
                ? peers.andThen(it -> it.orTimeout(BLIND_WAIT_MILLIS, TimeUnit.MILLISECONDS))
                : peers);
    Optional<String> why = status.whyNotReady(current, others.answers().values());
    // A peer that is starting lists no replicas yet.
    int asked = others.answers().size() + others.unreachable().size();
    long told =
        others.answers().values().stream()
            .filter(it -> it.state() != NodeStatus.State.STARTING)
            .count();
    if (asked > 0 && told == 0 && status.groups().isEmpty()) {
      return Optional.of("no other node has said which groups count on it");
    } else if (why.isEmpty() && asked > 0 && told == asked) {
      holdsAll = true;
    }
    return why;
  }

  private List<NodeEntry> peersToAsk(NodeStatus status, ClusterMap current) {
    // A replica knows no members until its first snapshot has arrived.
    long held = status.groups().stream().filter(it -> !it.members().isEmpty()).count();
    boolean mayLack = !holdsAll && held < current.groups();
    boolean asksAround = !status.neededAndMissed().isEmpty();
    return current.nodes().stream()
        .filter(it -> it.id() != status.node() && status.hears(it.id()))
        .filter(
            it ->
                (mayLack && (status.groups().isEmpty() || status.isInTouchWith(it.id())))
                    || (asksAround
                        && status.nodes().stream().anyMatch(near -> near.id() == it.id())))
        .toList();
  }

  private static boolean maySoonBeReady(NodeStatus status) {
    return status.groups().stream()
        .anyMatch(it -> it.state().equals("view-change") || status.isLagging(it));
  }
}
