package dev.semel.server.restore;

import dev.semel.backup.layout.Archive;
import dev.semel.backup.layout.ArchivedCheckpoint;
import dev.semel.backup.layout.CheckpointShelf;
import dev.semel.backup.read.HistoryReader;
import dev.semel.backup.read.IoTasks;
import dev.semel.rows.Rows;
import dev.semel.storage.StateStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Tries a take-over's plan for all nodes, while the old cluster is still unharmed. */
public record TakeOverTrial(
    Archive archive, int node, EmptyStores stores, Executor workers, Executor readers)
    implements Planner.Trial {
  /** Work on a store that is thrown away afterwards. */
  public interface StoreWork<T> {
    T on(StateStore store) throws IOException;
  }

  /** Lends one empty store at a time. */
  public interface EmptyStores {
    <T> T lend(RestorePlan plan, StoreWork<T> work) throws IOException;
  }

  @Override
  public void run(RestorePlan plan) throws IOException {
    if (plan.hasLedger() || stores.lend(plan, store -> mayLackEntries(plan, store.rows(0)))) {
      buildAll(plan);
    }
  }

  /** Only a group's state shows whether it can be cut. The disk has room for one node's groups. */
  private void buildAll(RestorePlan plan) throws IOException {
    int most = Math.max(1, StoreBuilder.groupsOf(node, plan).size());
    for (List<Integer> groups :
        IntStream.range(0, plan.groups().size())
            .boxed()
            .gather(Gatherers.windowFixed(most))
            .toList()) {
      var _ =
          stores.lend(
              plan,
              store ->
                  new StoreBuilder(archive, plan, groups, true, store, workers, readers, _ -> {})
                      .build());
    }
  }

  /**
   * A restore to the end follows a disaster, so it builds twice only if it may be refused. This
   * reads all that it needs, and returns whether an entry is missing, or a group has heard of one
   * that the plan lacks.
   */
  private boolean mayLackEntries(RestorePlan plan, Rows empty) throws IOException {
    List<HeardOps> heard = plan.groups().stream().map(_ -> new HeardOps(empty)).toList();
    // An incomplete archive may lack messages, and its entries may be too old to scan.
    boolean isChecked = plan.groups().stream().anyMatch(RestorePlan.Group::complete);
    for (String name :
        plan.groups().stream().map(it -> it.source().history()).distinct().toList()) {
      List<CompletableFuture<?>> parts = new ArrayList<>();
      long[] after = new long[plan.groups().size()];
      long[] hashes = new long[after.length];
      long[] through = new long[after.length];
      for (int number = 0; number < after.length; number++) {
        RestorePlan.Group group = plan.groups().get(number);
        if (group.source().history().equals(name)) {
          CheckpointShelf shelf = archive.history(name).checkpoints(number);
          ArchivedCheckpoint checkpoint = shelf.series().get(group.checkpoint());
          HeardOps its = heard.get(number);
          parts.add(
              IoTasks.start(
                  () -> {
                    shelf.read(checkpoint, its::addPart);
                    return its;
                  },
                  workers));
          after[number] = checkpoint.op();
          hashes[number] = checkpoint.checkpoint().hash();
          through[number] = group.source().endOp();
        }
      }
      IoTasks.await(CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new)));
      EntryBatches scans =
          new EntryBatches(workers, (group, entries) -> heard.get(group).addEntries(entries));
      long[] reached =
          new HistoryReader(archive.history(name))
              .replayAvailable(after, hashes, through, readers, isChecked ? scans::add : _ -> {});
      scans.flush();
      if (Arrays.compare(reached, through) < 0) {
        return true;
      }
    }
    return isChecked && heard.stream().anyMatch(it -> it.goesBeyond(plan));
  }
}
