package dev.semel.server.restore;

import dev.semel.backup.layout.Archive;
import dev.semel.backup.layout.ArchivedCheckpoint;
import dev.semel.backup.layout.CheckpointShelf;
import dev.semel.backup.read.HistoryReader;
import dev.semel.backup.read.IoTasks;
import dev.semel.rows.Rows;
import dev.semel.server.data.DataFolder;
import dev.semel.storage.DamagedDisk;
import dev.semel.storage.Folders;
import dev.semel.storage.StateStore;
import dev.semel.storage.blocks.BlockStore;
import dev.semel.storage.rocks.StoreFolder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Tries a take-over's plan for all nodes, while the old cluster is still unharmed. */
record TakeOverTrial(Archive archive, DataFolder folder, int node, Consumer<String> progress)
    implements Planner.Trial {
  @Override
  public void run(RestorePlan plan) throws IOException {
    progress.accept("Trying the restore before the old cluster is shut out");
    Folders.replace(folder.unfinishedRestore(), new byte[0]);
    try (ExecutorService workers = StoreBuilder.newWorkers();
        ExecutorService readers = Executors.newVirtualThreadPerTaskExecutor()) {
      if (plan.hasLedger()
          || inEmptyStore(plan, store -> mayLackMessages(plan, store.rows(0), workers, readers))) {
        buildAll(plan, workers, readers);
      }
    } catch (IOException | RuntimeException refusal) {
      progress.accept("The trial has failed, so this command has not shut the old cluster out");
      throw refusal;
    }
  }

  /** Only a group's state shows whether it can be cut. The disk has room for one node's groups. */
  private void buildAll(RestorePlan plan, Executor workers, Executor readers) throws IOException {
    int most = Math.max(1, StoreBuilder.groupsOf(node, plan).size());
    for (List<Integer> groups :
        IntStream.range(0, plan.groups().size())
            .boxed()
            .gather(Gatherers.windowFixed(most))
            .toList()) {
      var _ =
          inEmptyStore(
              plan,
              store ->
                  new StoreBuilder(archive, plan, groups, true, store, workers, readers, _ -> {})
                      .build());
    }
  }

  private interface StoreWork<T> {
    T on(StateStore store) throws IOException;
  }

  private <T> T inEmptyStore(RestorePlan plan, StoreWork<T> work) throws IOException {
    folder.deleteCurrent();
    try {
      folder.bindTo(plan.map().cluster());
      try (StoreFolder store =
          StoreFolder.open(folder.store(), BlockStore.Settings.DEFAULT, false)) {
        return work.on(store.store());
      }
    } catch (DamagedDisk damage) {
      throw new IOException(
          "the disk under " + folder.store() + " is faulty: " + damage.getMessage(), damage);
    }
  }

  /**
   * A restore to the end follows a disaster, so it builds twice only if it may be refused. This
   * reads all that it needs, and returns whether a group has heard of entries that the plan lacks.
   */
  private boolean mayLackMessages(RestorePlan plan, Rows empty, Executor workers, Executor readers)
      throws IOException {
    List<HeardOps> heard = plan.groups().stream().map(_ -> new HeardOps(empty)).toList();
    // An incomplete archive may lack messages, and its entries may be too old to scan.
    boolean isChecked = plan.groups().stream().anyMatch(RestorePlan.Group::complete);
    for (String name :
        plan.groups().stream().map(it -> it.source().history()).distinct().toList()) {
      List<CompletableFuture<?>> parts = new ArrayList<>();
      long[] after = new long[plan.groups().size()];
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
          through[number] = group.source().endOp();
        }
      }
      IoTasks.await(CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new)));
      EntryBatches scans =
          new EntryBatches(workers, (group, entries) -> heard.get(group).addEntries(entries));
      new HistoryReader(archive.history(name))
          .replay(after, through, readers, isChecked ? scans::add : _ -> {});
      scans.flush();
    }
    return isChecked && heard.stream().anyMatch(it -> it.goesBeyond(plan));
  }
}
