package dev.semel.server.apps.bars;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.semel.host.port.Loop;
import dev.semel.server.admin.OperatorClient;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.NodeEntry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Stores a node's bars, and exchanges them with every node that shares a group with it. It does so
 * on each new map, on each change, and repeatedly while a bar is in force. So a node that was down
 * hears of a bar from the others, and one that missed a lift hears of it in an answer. It runs on
 * no worker loop, since any of those may be stuck.
 */
public final class BarKeeper {
  private static final long REPEAT_NANOS = MILLISECONDS.toNanos(500);

  private final int self;
  private final Bars bars;
  private final BarFile file;
  private final OperatorClient client;
  private final Loop network;
  private final Loop disk;
  private volatile @Nullable ClusterMap map;

  // These belong to the network loop.
  private int exchanges;
  private boolean repeatIsScheduled;

  /**
   * Reads the stored bars into {@code bars}.
   *
   * @param client one of its own, since it closes the connections when it has nothing to say
   * @param disk a loop that may block on disk writes
   */
  public BarKeeper(
      int self, Bars bars, Path dataFolder, OperatorClient client, Loop network, Loop disk)
      throws IOException {
    this.self = self;
    this.bars = bars;
    this.client = client;
    this.network = network;
    this.disk = disk;
    file = new BarFile(dataFolder);
    bars.merge(file.read());
    bars.onChange(this::publish);
  }

  /** Takes the other nodes from a map, and asks them for their bars. */
  public void follow(ClusterMap next) {
    map = next;
    network.execute(this::exchange);
  }

  private CompletableFuture<Void> publish() {
    return CompletableFuture.allOf(
        CompletableFuture.runAsync(() -> file.write(bars.list()), disk),
        CompletableFuture.supplyAsync(this::exchange, network).thenCompose(done -> done));
  }

  private CompletableFuture<Void> exchange() {
    ClusterMap current = map;
    if (current == null) {
      return CompletableFuture.allOf();
    }
    if (!repeatIsScheduled && !bars.list().inForce().isEmpty()) {
      repeatIsScheduled = true;
      network.schedule(REPEAT_NANOS, this::repeat);
    }
    BarClient peers = new BarClient(client, current.cluster());
    return CompletableFuture.allOf(
        current.nodesAround(self).stream()
            .filter(node -> node.id() != self)
            .map(node -> exchangeWith(peers, node))
            .toArray(CompletableFuture[]::new));
  }

  private void repeat() {
    repeatIsScheduled = false;
    exchange();
  }

  private CompletableFuture<Void> exchangeWith(BarClient peers, NodeEntry node) {
    exchanges++;
    return peers
        .exchange(node, bars.list())
        // A node that is down is not logged here, since the cluster status shows it.
        .exceptionally(_ -> BarList.EMPTY)
        .thenAcceptAsync(this::onAnswer, network);
  }

  private void onAnswer(BarList theirs) {
    bars.merge(theirs);
    if (--exchanges == 0 && !repeatIsScheduled) {
      client.closeConnections();
    }
  }
}
