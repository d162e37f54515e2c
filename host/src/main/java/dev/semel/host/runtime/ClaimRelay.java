package dev.semel.host.runtime;

import dev.semel.host.status.KnownCluster;
import dev.semel.host.wire.ClaimMessage;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupReply.NotPrimary;
import dev.semel.primary.request.GroupRequest;
import dev.semel.primary.request.GroupRequest.ClaimKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Carries one group's claims to other groups' primaries, and theirs to this group. */
public final class ClaimRelay {
  /** Longer than a fail-over takes. After that the effect backs off, and frees its slot. */
  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A claim is safe to repeat, and is sent this often until it has its answer. */
  private static final long RESEND_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Two primaries may be connected only through other nodes, which pass a claim on this often. */
  private static final int MOST_HOPS = 3;

  /** After this long, a claim tries the direct way again. */
  private static final long DETOUR_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Takes a message to a group on a node, which may be this one. It may lose the message. */
  public interface Post {
    void send(int to, int group, ClaimMessage message);
  }

  private static final class Open {
    final ClaimKey claim;
    final Consumer<GroupReply> then;
    final long askedNanos;
    long sentNanos;

    Open(ClaimKey claim, Consumer<GroupReply> then, long askedNanos) {
      this.claim = claim;
      this.then = then;
      this.askedNanos = askedNanos;
    }
  }

  private final GroupTasks tasks;
  private final KnownCluster cluster;
  private final Post post;
  private final BiConsumer<GroupRequest, Consumer<GroupReply>> ownGroup;

  /** By nonce, oldest first. */
  private final SequencedMap<Long, Open> open = new LinkedHashMap<>();

  /** The node through which each group last answered. */
  private final Map<Integer, Integer> firstHops = new HashMap<>();

  private long hopsForgottenNanos;

  public ClaimRelay(
      GroupTasks tasks,
      KnownCluster cluster,
      Post post,
      BiConsumer<GroupRequest, Consumer<GroupReply>> ownGroup) {
    this.tasks = tasks;
    this.cluster = cluster;
    this.post = post;
    this.ownGroup = ownGroup;
  }

  public void claim(ClaimKey claim, Consumer<GroupReply> then) {
    long nonce = tasks.random().nextLong();
    Open asked = new Open(claim, then, tasks.nanos());
    open.put(nonce, asked);
    int group = groupOf(asked);
    send(nonce, asked, orAnyOf(group, firstHops.getOrDefault(group, cluster.primary(group))));
  }

  public void onMessage(int from, ClaimMessage message) {
    switch (message) {
      case ClaimMessage.Request request ->
          ownGroup.accept(request.claim(), reply -> answer(from, request, reply));
      case ClaimMessage.Response(long nonce, List<Integer> route, var claimed)
          when !route.isEmpty() ->
          post.send(
              route.getLast(),
              tasks.group(),
              new ClaimMessage.Response(nonce, route.subList(0, route.size() - 1), claimed));
      case ClaimMessage.Response response -> {
        Open asked = open.remove(response.nonce());
        if (asked != null) {
          firstHops.put(groupOf(asked), from);
          asked.then.accept(response.claimed());
        }
      }
    }
  }

  public void tick() {
    long nowNanos = tasks.nanos();
    if (nowNanos - hopsForgottenNanos > DETOUR_NANOS) {
      hopsForgottenNanos = nowNanos;
      firstHops.clear();
    }
    while (!open.isEmpty() && nowNanos - open.firstEntry().getValue().askedNanos > PATIENCE_NANOS) {
      open.pollFirstEntry().getValue().then.accept(new NotPrimary(NotPrimary.UNKNOWN));
    }
    open.forEach(
        (nonce, asked) -> {
          if (nowNanos - asked.sentNanos > RESEND_NANOS) {
            firstHops.remove(groupOf(asked));
            int among = tasks.random().nextBoolean() ? groupOf(asked) : tasks.group();
            send(nonce, asked, orAnyOf(among, NotPrimary.UNKNOWN));
          }
        });
  }

  private void send(long nonce, Open asked, int node) {
    asked.sentNanos = tasks.nanos();
    post.send(
        node,
        groupOf(asked),
        new ClaimMessage.Request(nonce, List.of(), tasks.group(), asked.claim));
  }

  /** A refusal is not passed on, since the claim will be sent again anyway. */
  private void answer(int from, ClaimMessage.Request request, GroupReply reply) {
    if (reply instanceof GroupReply.Claimed claimed) {
      post.send(
          from,
          request.fromGroup(),
          new ClaimMessage.Response(request.nonce(), request.route(), claimed));
    } else if (reply instanceof NotPrimary(int node) && request.route().size() < MOST_HOPS) {
      List<Integer> route = new ArrayList<>(request.route());
      route.add(from);
      post.send(
          orAnyOf(tasks.group(), node),
          tasks.group(),
          new ClaimMessage.Request(request.nonce(), route, request.fromGroup(), request.claim()));
    }
  }

  private int orAnyOf(int group, int node) {
    List<Integer> nodes = cluster.nodesOf(group);
    return node == NotPrimary.UNKNOWN ? nodes.get(tasks.random().nextInt(nodes.size())) : node;
  }

  private int groupOf(Open asked) {
    return asked.claim.groupAmong(cluster.groupCount());
  }
}
