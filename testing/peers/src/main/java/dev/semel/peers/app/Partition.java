package dev.semel.peers.app;

import dev.semel.primary.port.Destination;
import dev.semel.primary.port.Sender;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Where one group meets the outside, on one event loop: it feeds requests and services' answers to
 * the peer, and acts on what the peer has made durable.
 */
public final class Partition {
  /**
   * A system that applies a group's work in order, and reports the results once they are durable.
   */
  public interface Backend {
    /** Called on the partition's loop, so it must not block. */
    void accept(Work work);
  }

  /**
   * Over all partitions of a peer, the requests that may wait, and the effects that may be open at
   * one destination, before commands are refused. They keep an overloaded peer at its best rate.
   */
  private static final int MAX_WAITING = 32_000;

  private static final int MAX_BACKLOG = 1_000_000;

  private final EventLoop loop;
  private final int groups;
  private final List<PeerOutbox> outboxes = new ArrayList<>();
  private final Queue<Consumer<GroupReply>> waiting = new ArrayDeque<>();
  private final Backend backend;

  /** Makes a peer's end of a partition. It may block. */
  public interface Connector {
    Backend connect(int group, EventLoop loop, Consumer<Results> onDurable) throws Exception;
  }

  Partition(
      int group,
      int groups,
      EventLoop loop,
      Sender sender,
      List<Destination> destinations,
      Connector connector)
      throws Exception {
    this.loop = loop;
    this.groups = groups;
    this.backend = connector.connect(group, loop, this::onDurable);
    for (Destination destination : destinations) {
      outboxes.add(
          new PeerOutbox(loop, sender, destination, group, outboxes.size(), backend::accept));
    }
  }

  /** Blocks until every service is fenced. */
  void fence() {
    for (PeerOutbox outbox : outboxes) {
      CompletableFuture<?> fenced = new CompletableFuture<>();
      loop.execute(() -> outbox.fence(fenced));
      fenced.join();
    }
  }

  void submit(GroupRequest request, Consumer<GroupReply> onReply) {
    loop.execute(
        () -> {
          if (isOverloaded()) {
            onReply.accept(
                new GroupReply.Failure(GroupReply.Problem.OVERLOADED, "too much is waiting"));
          } else {
            waiting.add(onReply);
            backend.accept(new Work.Ask(request));
          }
        });
  }

  private boolean isOverloaded() {
    for (PeerOutbox outbox : outboxes) {
      if (outbox.backlog() > MAX_BACKLOG / groups) {
        return true;
      }
    }
    return waiting.size() > MAX_WAITING / groups;
  }

  private void onDurable(Results results) {
    loop.execute(
        () -> {
          results.replies().forEach(reply -> waiting.remove().accept(reply));
          results.opened().forEach(intent -> outboxes.get(intent.destination).onOpened(intent));
          results.closed().forEach(intent -> outboxes.get(intent.destination).onClosed(intent));
        });
  }
}
