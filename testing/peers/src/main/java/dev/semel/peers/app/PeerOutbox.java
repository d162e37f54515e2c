package dev.semel.peers.app;

import dev.semel.format.Range;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.DestinationChannel;
import dev.semel.primary.port.EffectCall;
import dev.semel.primary.port.Result;
import dev.semel.primary.port.Sender;
import io.netty.channel.EventLoop;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Sends one group's committed effects to one destination, until each is answered. On one loop. A
 * peer never fails over, so its calls carry no lease, and it does not look for a restored service.
 */
final class PeerOutbox {
  private static final long FIRST_RETRY_MILLIS = 40;
  private static final long LONGEST_RETRY_MILLIS = 5000;

  private final EventLoop loop;
  private final Sender sender;
  private final Consumer<Work> onAnswer;
  private final LongOpenHashSet open = new LongOpenHashSet();
  private DestinationChannel channel;
  private long highest;

  PeerOutbox(
      EventLoop loop,
      Sender sender,
      Destination destination,
      int group,
      int number,
      Consumer<Work> onAnswer) {
    this.loop = loop;
    this.sender = sender;
    this.onAnswer = onAnswer;
    this.channel =
        new DestinationChannel(
            destination, PeerStateMachine.CLUSTER, group, number, PeerStateMachine.VIEW, "");
  }

  /** Keeps trying until the service has answered. No effect may be sent before. */
  void fence(CompletableFuture<?> fenced) {
    sender.fence(
        channel,
        null,
        result -> {
          if (!(result instanceof Result.Fenced(String store, long _, long _, var _))) {
            loop.schedule(() -> fence(fenced), FIRST_RETRY_MILLIS, TimeUnit.MILLISECONDS);
            return;
          }
          DestinationChannel old = channel;
          channel =
              new DestinationChannel(
                  old.destination(), old.cluster(), old.group(), old.number(), old.view(), store);
          loop.scheduleAtFixedRate(this::reportClosed, 1, 1, TimeUnit.SECONDS);
          fenced.complete(null);
        });
  }

  void onOpened(PeerIntent intent) {
    highest = intent.sequence;
    open.add(highest);
    send(intent, FIRST_RETRY_MILLIS);
  }

  void onClosed(PeerIntent intent) {
    open.remove(intent.sequence);
  }

  int backlog() {
    return open.size();
  }

  private void send(PeerIntent intent, long retryMillis) {
    sender.send(
        channel,
        new EffectCall.Fenced(intent.sequence, intent.effect().path(), intent.body(), null, 0),
        (_, result) -> {
          if (result instanceof Result.Accepted accepted) {
            onAnswer.accept(new Work.Acknowledge(intent.id(), accepted.answer()));
          } else {
            long next = Math.min(2 * retryMillis, LONGEST_RETRY_MILLIS);
            loop.schedule(() -> send(intent, next), retryMillis, TimeUnit.MILLISECONDS);
          }
        });
  }

  private void reportClosed() {
    long[] sequences = open.toLongArray();
    Arrays.sort(sequences);
    List<Range> closed = new ArrayList<>();
    long first = 1;
    for (long sequence : sequences) {
      if (sequence > first) {
        closed.add(new Range(first, sequence - 1));
      }
      first = sequence + 1;
    }
    if (first <= highest) {
      closed.add(new Range(first, highest));
    }
    sender.closed(channel, closed, Long.MAX_VALUE, _ -> {});
  }
}
