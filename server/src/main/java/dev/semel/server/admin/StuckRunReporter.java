package dev.semel.server.admin;

import dev.semel.engine.bars.Hangs;
import dev.semel.host.port.Loop;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.NodeEntry;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells each group's primary whether the runs that this node has left behind have ended, and learns
 * from the answer whether their bars still stand. The group may have moved since, so each node in
 * turn is asked to forward the reports.
 */
public final class StuckRunReporter {
  private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Hangs hangs;
  private final Supplier<@Nullable ClusterMap> maps;
  private final OperatorClient client;
  private final Loop loop;
  private int round;

  /** The client must be one of its own, since it closes the connections after each round. */
  public StuckRunReporter(
      Hangs hangs, Supplier<@Nullable ClusterMap> maps, OperatorClient client, Loop loop) {
    this.hangs = hangs;
    this.maps = maps;
    this.client = client;
    this.loop = loop;
  }

  public void start() {
    loop.schedule(PERIOD_NANOS, this::reportAll);
  }

  private void reportAll() {
    hangs.tick(System.nanoTime()); // This node may have no primary left that would.
    ClusterMap map = maps.get();
    if (map == null) {
      start();
      return;
    }
    round = (round + 1) % map.nodes().size();
    NodeEntry forwarder = map.nodes().get(round);
    CompletableFuture<?>[] reports =
        hangs.leftBehind().stream()
            .map(run -> report(run, forwarder))
            .toArray(CompletableFuture[]::new);
    // A report that fails is made again in the next round.
    var _ =
        CompletableFuture.allOf(reports)
            .whenCompleteAsync(
                (_, _) -> {
                  client.closeConnections();
                  start();
                },
                loop);
  }

  private CompletableFuture<?> report(Hangs.LeftBehind run, NodeEntry forwarder) {
    boolean hasEnded = run.hasEnded().getAsBoolean();
    String target = "/v1/groups/" + run.group() + "/bars/" + run.bar() + "/run?ended=" + hasEnded;
    return client
        .send(forwarder, "POST", target, new byte[0])
        .thenAccept(
            response -> {
              if (response.status() == 404 || (hasEnded && response.status() == 200)) {
                hangs.forget(run);
              }
            });
  }
}
