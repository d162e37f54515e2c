package dev.semel.host.runtime;

import dev.semel.engine.Engine;
import dev.semel.storage.StateStore;
import dev.semel.vsr.log.Checkpoint;
import dev.semel.vsr.log.Entry;
import java.util.List;

/** Moves a group's committed entries into the store, on a thread that may wait for a disk. */
public final class StoreWrites {
  private StoreWrites() {}

  /**
   * Writes the entries between two checkpoints. It takes several writes if they unpack to much, so
   * that memory is bounded however well they were compressed.
   */
  public static void write(
      StateStore store, int group, Checkpoint from, Checkpoint to, List<Entry> entries) {
    Checkpoint reached = from;
    for (List<Entry> left = entries; !left.isEmpty(); ) {
      Engine.Applied applied = Engine.apply(store.rows(group), left);
      reached =
          applied.count() == left.size() ? to : reached.after(left.subList(0, applied.count()));
      store.write(group, reached, applied.changes());
      left = left.subList(applied.count(), left.size());
    }
  }
}
