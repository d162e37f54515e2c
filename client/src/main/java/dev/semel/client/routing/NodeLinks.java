package dev.semel.client.routing;

import dev.semel.http.HttpResponse;
import java.net.URI;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The links to the nodes of the routing in use. */
final class NodeLinks {
  private final ClientLoop loop;
  private final Consumer<@Nullable URI> onStale;

  private Map<Integer, NodeLink> byId = new HashMap<>();
  private String cluster = "";
  private long version;

  NodeLinks(ClientLoop loop, Consumer<@Nullable URI> onStale) {
    this.loop = loop;
    this.onStale = onStale;
  }

  /** Keeps the links to the nodes that stay where they were, and closes the others. */
  void follow(Routing routing) {
    cluster = routing.cluster();
    version = routing.version();
    Map<Integer, NodeLink> old = byId;
    byId = new HashMap<>();
    for (Routing.Node node : routing.nodes()) {
      NodeLink link = old.get(node.id());
      if (link != null && link.url.equals(node.url())) {
        old.remove(node.id());
      } else {
        link = new NodeLink(node.url(), loop);
      }
      byId.put(node.id(), link);
    }
    old.values().forEach(NodeLink::close);
  }

  @Nullable NodeLink get(int node) {
    return byId.get(node);
  }

  Collection<NodeLink> all() {
    return byId.values();
  }

  @Nullable NodeLink primaryNamedIn(HttpResponse response, NodeLink sender) {
    String theirs = response.headers().get(ApiNames.CLUSTER);
    boolean isStranger = theirs != null && !theirs.equals(cluster);
    if (isStranger || response.headers().getLong(ApiNames.MAP, 0) > version) {
      onStale.accept(sender.url);
    }
    return isStranger ? null : byId.get((int) response.headers().getLong(ApiNames.PRIMARY, -1));
  }

  void onNoMemberAlive() {
    onStale.accept(null);
  }
}
