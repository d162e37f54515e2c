package dev.semel.host.runtime;

import dev.semel.host.status.KnownCluster;
import dev.semel.host.wire.ClaimMessage;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupReply.NotPrimary;
import dev.semel.primary.request.GroupRequest;
import dev.semel.primary.request.GroupRequest.ClaimKey;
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

  /** Takes a message to a group on a node, which may be this one. It may lose the message. */
  public interface Post {
    void send(int to, int group, ClaimMessage message);
  }

  private static final class Open {
    final ClaimKey claim;
    final Consumer<GroupReply> then;
    final long askedNanos;
    long sentNanos;
    boolean redirected;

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

  /** The node that last answered for each group, or was named as its primary. */
  private final Map<Integer, Integer> primaries = new HashMap<>();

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
    send(nonce, asked);
  }

  public void onMessage(int from, ClaimMessage message) {
    Open asked = open.get(message.nonce());
    switch (message) {
      case ClaimMessage.Request request ->
          ownGroup.accept(request.claim(), reply -> answer(from, request, reply));
      case ClaimMessage.Response response when asked != null -> {
        open.remove(response.nonce());
        primaries.put(groupOf(asked), from);
        asked.then.accept(response.claimed());
      }
      // Two nodes may each name the other, so only one redirect is followed at once.
      case ClaimMessage.Redirect redirect when asked != null && !asked.redirected -> {
        primaries.put(groupOf(asked), redirect.node());
        send(redirect.nonce(), asked);
        asked.redirected = true;
      }
      case ClaimMessage.Response _, ClaimMessage.Redirect _ -> {}
    }
  }

  public void tick() {
    long nowNanos = tasks.nanos();
    while (!open.isEmpty() && nowNanos - open.firstEntry().getValue().askedNanos > PATIENCE_NANOS) {
      open.pollFirstEntry().getValue().then.accept(new NotPrimary(NotPrimary.UNKNOWN));
    }
    open.forEach(
        (nonce, asked) -> {
          if (nowNanos - asked.sentNanos > RESEND_NANOS) {
            primaries.remove(groupOf(asked));
            send(nonce, asked);
          }
        });
  }

  private void send(long nonce, Open asked) {
    asked.sentNanos = tasks.nanos();
    asked.redirected = false;
    int group = groupOf(asked);
    int node = cluster.primary(group);
    if (node == NotPrimary.UNKNOWN) {
      List<Integer> nodes = cluster.nodesOf(group);
      node = primaries.getOrDefault(group, nodes.get(tasks.random().nextInt(nodes.size())));
    }
    post.send(node, group, new ClaimMessage.Request(nonce, tasks.group(), asked.claim));
  }

  /** A refusal is not passed on, since the claim will be sent again anyway. */
  private void answer(int to, ClaimMessage.Request request, GroupReply reply) {
    if (reply instanceof GroupReply.Claimed claimed) {
      post.send(to, request.fromGroup(), new ClaimMessage.Response(request.nonce(), claimed));
    } else if (reply instanceof NotPrimary(int node) && node != NotPrimary.UNKNOWN) {
      post.send(to, request.fromGroup(), new ClaimMessage.Redirect(request.nonce(), node));
    }
  }

  private int groupOf(Open asked) {
    return asked.claim.groupAmong(cluster.groupCount());
  }
}
