package dev.semel.server.restore;

import dev.semel.backup.layout.Archive;
import dev.semel.server.data.DataFolder;
import dev.semel.storage.DamagedDisk;
import dev.semel.storage.Folders;
import dev.semel.storage.blocks.BlockStore;
import dev.semel.storage.rocks.StoreFolder;
import java.io.IOException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** Runs a {@link TakeOverTrial} in the data folder that is being restored. */
record FolderTrial(Archive archive, DataFolder folder, int node, Consumer<String> progress)
    implements Planner.Trial, TakeOverTrial.EmptyStores {
  @Override
  public void run(RestorePlan plan) throws IOException {
    progress.accept("Trying the restore before the old cluster is shut out");
    Folders.replace(folder.unfinishedRestore(), new byte[0]);
    try (ExecutorService workers = StoreBuilder.newWorkers();
        ExecutorService readers = Executors.newVirtualThreadPerTaskExecutor()) {
      new TakeOverTrial(archive, node, this, workers, readers).run(plan);
    } catch (IOException | RuntimeException refusal) {
      progress.accept("The trial has failed, so this command has not shut the old cluster out");
      throw refusal;
    }
  }

  @Override
  public <T> T lend(RestorePlan plan, TakeOverTrial.StoreWork<T> work) throws IOException {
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
}
