package dev.semel.cli.backup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.semel.backup.layout.Shortfall;
import dev.semel.host.archive.Drain;
import dev.semel.server.admin.ClusterAdmin;
import dev.semel.server.admin.TakeOverRoutes;
import dev.semel.server.map.NodeEntry;
import dev.semel.server.map.StatusJson;
import dev.semel.server.restore.Planner;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Ends the service of the old nodes that a take-over reaches, and warns of the others. */
public record OldCluster(SurvivingNodes witnesses, Consumer<String> warn)
    implements Planner.Survivors {
  private static final long POLL_NANOS = MILLISECONDS.toNanos(200);

  /** A drain in which nothing is uploaded for this long is over. It outlasts a view change. */
  private static final long STANDSTILL_NANOS = SECONDS.toNanos(3);

  private static final long LONGEST_DRAIN_NANOS = SECONDS.toNanos(120);

  @Override
  public List<Shortfall> ask(String history, Map<Integer, String> addresses) throws IOException {
    return witnesses.ask(history, addresses);
  }

  @Override
  public Map<Integer, String> withAdded(String history, Map<Integer, String> addresses)
      throws IOException {
    return witnesses.withAdded(history, addresses);
  }

  @Override
  public void drain(String history, Map<Integer, String> addresses) throws IOException {
    try (ClusterAdmin admin = new ClusterAdmin(witnesses.file())) {
      BitSet drained = new BitSet();
      int groups = 0;
      long startNanos = System.nanoTime();
      long movedNanos = startNanos;
      while (System.nanoTime() - movedNanos < STANDSTILL_NANOS
          && movedNanos - startNanos < LONGEST_DRAIN_NANOS) {
        for (byte[] answer : tell(admin, history, addresses, TakeOverRoutes.DRAIN).values()) {
          Drain.Progress progress = StatusJson.read(answer, Drain.Progress.class);
          movedNanos = progress.uploading() || groups == 0 ? System.nanoTime() : movedNanos;
          if (groups == 0) {
            warn.accept(
                "The old cluster now refuses commands and queries. If this command ends before it has shut that out, it serves again within 30 s.");
          }
          groups = progress.groups();
          progress.drained().forEach(drained::set);
        }
        if (drained.cardinality() == groups) {
          return;
        }
        LockSupport.parkNanos(POLL_NANOS);
      }
      drained.flip(0, groups);
      warn.accept(
          "The old groups "
              + drained
              + " did not confirm that they have uploaded all. Their last acknowledged commands may be only in the old data folders.");
    }
  }

  @Override
  public void shutOut(String history, Map<Integer, String> addresses) throws IOException {
    try (ClusterAdmin admin = new ClusterAdmin(witnesses.file())) {
      Map<Integer, String> untold = new TreeMap<>(addresses);
      untold.keySet().removeAll(tell(admin, history, addresses, TakeOverRoutes.SHUT_OUT).keySet());
      if (!untold.isEmpty()) {
        warn.accept(
            "The old nodes "
                + untold
                + " could not be told of the take-over. Stop any that still run: without the archive, they go on acknowledging commands.");
      }
    }
  }

  /** The answers of the nodes that have done as they were told. */
  private static Map<Integer, byte[]> tell(
      ClusterAdmin admin, String history, Map<Integer, String> addresses, String verb) {
    Map<Integer, byte[]> answers = new ConcurrentHashMap<>();
    List<CompletableFuture<?>> calls = new ArrayList<>();
    addresses.forEach(
        (id, text) -> {
          NodeEntry node = SurvivingNodes.nodeAt(id, text);
          calls.add(
              admin
                  .client()
                  .post(node, TakeOverRoutes.path(history, verb), new byte[0])
                  .thenAccept(answer -> answers.put(id, answer))
                  .exceptionally(_ -> null));
        });
    calls.forEach(CompletableFuture::join);
    return answers;
  }
}
