package dev.semel.client.routing;

import dev.semel.http.client.ClientOptions;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Delivers requests to the primaries of one cluster. Every method must run on its loop. */
public final class RequestRouter {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final ClientLoop loop;
  private final NodeLinks links;
  private final List<Route> routes = new ArrayList<>();

  private BiPredicate<Integer, URI> runs = (group, node) -> false;
  private Routing routing;
  private boolean ticking;

  /**
   * Starts from a routing, which {@link #follow} replaces.
   *
   * @param onStale told, perhaps very often, when the routing may be out of date; with the node
   *     that has a later one, if any is known to
   */
  public RequestRouter(ClientLoop loop, Routing routing, Consumer<@Nullable URI> onStale) {
    this.loop = loop;
    this.links = new NodeLinks(loop, onStale);
    this.routing = routing;
    link();
  }

  /**
   * Connection settings that suit nodes, which answer a probe at once unless they are gone, and
   * bound their answers by their own memory.
   */
  public static ClientOptions options() {
    return new ClientOptions()
        .silenceTimeout(Duration.ofSeconds(3))
        .maxConnections(8)
        .maxBodyBytes(Integer.MAX_VALUE);
  }

  /** The time on the clock by which deliveries are judged. */
  public long nanos() {
    return loop.nanos();
  }

  public int groups() {
    return routing.groups().size();
  }

  /** Moves to the given routing if it is later than the one in use. */
  public void follow(Routing next) {
    if (next.version() > routing.version() || !next.cluster().equals(routing.cluster())) {
      routing = next;
      link();
    }
  }

  /** Tells the router of a group's primary, when the caller knows it from its own replica. */
  public void suggest(int group, int primary) {
    routes.get(group).believe(links.get(primary));
  }

  /** Gives the router a way to tell that a group's silent primary works, as a peer can. */
  public RequestRouter hearing(BiPredicate<Integer, URI> nodeRuns) {
    runs = nodeRuns;
    return this;
  }

  public void deliver(int group, Delivery delivery) {
    routes.get(group).deliver(delivery);
    if (!ticking) {
      ticking = true;
      loop.schedule(TICK_NANOS, this::tick);
    }
  }

  /** Gives up every delivery and closes the connections. */
  public void close() {
    routes.forEach(route -> route.abandonAll("the client was closed"));
    links.all().forEach(NodeLink::close);
  }

  private void link() {
    links.follow(routing);
    for (int group = 0; group < groups(); group++) {
      List<NodeLink> members =
          routing.groups().get(group).stream()
              .map(node -> Objects.requireNonNull(links.get(node)))
              .toList();
      if (group < routes.size()) {
        routes.get(group).setMembers(members);
      } else {
        routes.add(new Route(group, members, links, loop));
      }
    }
  }

  private void tick() {
    long nowNanos = loop.nanos();
    boolean anyStranded = false;
    for (NodeLink link : links.all()) {
      if (link.isBusy()) {
        link.watch(nowNanos);
        anyStranded |= link.isSuspect();
      }
    }
    for (Route route : routes) {
      route.noteIfPrimaryIsBusy(runs);
      route.tick(nowNanos, anyStranded);
    }
    ticking = routes.stream().anyMatch(Route::isBusy);
    if (ticking) {
      loop.schedule(TICK_NANOS, this::tick);
    }
  }
}
