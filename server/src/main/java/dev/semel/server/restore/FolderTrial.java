package dev.semel.server.restore;

import dev.semel.backup.layout.Archive;
import dev.semel.backup.store.BadArchive;
import dev.semel.server.data.DataFolder;
import dev.semel.storage.DamagedDisk;
import dev.semel.storage.Folders;
import dev.semel.storage.blocks.BlockStore;
import dev.semel.storage.rocks.StoreFolder;
import dev.semel.vsr.log.Checkpoint;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/**
 * Runs a {@link TakeOverTrial} in the data folder that is being restored. It leaves a standby's
 * store as it is, since the take-over may be refused.
 */
record FolderTrial(Archive archive, DataFolder folder, int node, Consumer<String> progress)
    implements Planner.Trial, TakeOverTrial.EmptyStores {
  @Override
  public void run(RestorePlan plan) throws IOException {
    progress.accept("Trying the restore before the old cluster is shut out");
    Folders.replace(folder.unfinishedRestore(), new byte[0]);
    try (ExecutorService workers = StoreBuilder.newWorkers();
        ExecutorService readers = Executors.newVirtualThreadPerTaskExecutor()) {
      HistoryLines.checkNoneIsPassedOver(archive, plan);
      checkStandby(plan);
      Archive notes = folder.followedHistory() == null ? null : archive;
      new TakeOverTrial(archive, notes, node, this, workers, readers).run(plan);
    } catch (IOException | RuntimeException refusal) {
      progress.accept("The trial has failed, so this command has not shut the old cluster out");
      throw refusal;
    }
  }

  /** Throws if this folder has followed entries that the archive has lost since. */
  void checkStandby(RestorePlan plan) throws IOException {
    String followed = folder.followedHistory();
    if (followed != null) {
      if (plan.allComplete()
          && !followed.equals(plan.map().cluster())
          && !HistoryLines.leadsTo(archive, followed, plan.parent())) {
        throw new BadArchive(
            "this standby has followed history %s, which is not among the archive's histories of this cluster, %s; check [backup], or put its newest objects back and add --afresh, or add --incomplete --afresh"
                .formatted(followed, plan.map().ancestors()));
      }
      plan.checkStandby(followed, storedCheckpoints());
    }
  }

  Map<Integer, Checkpoint> storedCheckpoints() throws IOException {
    try {
      return StoreFolder.isUnfinished(folder.store())
          ? Map.of()
          : StoreFolder.checkpointsIn(folder.store());
    } catch (DamagedDisk builtAgainLater) {
      return Map.of();
    }
  }

  @Override
  public <T> T lend(RestorePlan plan, TakeOverTrial.StoreWork<T> work) throws IOException {
    if (folder.followedHistory() == null) {
      folder.deleteCurrent();
    }
    Path scratch = folder.newScratch();
    try (StoreFolder store = StoreFolder.open(scratch, BlockStore.Settings.DEFAULT, false)) {
      return work.on(store.store());
    } catch (DamagedDisk damage) {
      throw new IOException(
          "the disk under " + folder + " is faulty: " + damage.getMessage(), damage);
    } finally {
      Folders.delete(scratch);
    }
  }
}
