package dev.semel.lab.faults;

import dev.semel.rows.GroupChanges;
import dev.semel.rows.Rows;
import dev.semel.storage.KeyMapUse;
import dev.semel.storage.StateStore;
import dev.semel.vsr.log.Checkpoint;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The state store, on the same slow or full disk as the log. */
record FaultyStore(StateStore real, FaultInjector injector) implements StateStore {
  /** About as many as a real flush makes, one after another. */
  private static final int SYNCS_A_FLUSH = 7;

  @Override
  public void slowTo(double share) {
    real.slowTo(share);
  }

  @Override
  public void flush() {
    try {
      injector.checkSpace();
    } catch (IOException full) {
      throw new UncheckedIOException(full);
    }
    for (int i = 0; i < SYNCS_A_FLUSH && injector.faults().syncMillis > 0; i++) {
      injector.awaitSync(System.nanoTime());
    }
    real.flush();
  }

  @Override
  public Map<Integer, Checkpoint> checkpoints() {
    return real.checkpoints();
  }

  @Override
  public Rows rows(int group) {
    return new FaultyRows(real.rows(group), injector);
  }

  @Override
  public void write(int group, Checkpoint checkpoint, GroupChanges changes) {
    real.write(group, checkpoint, changes);
  }

  @Override
  public @Nullable Snapshot openSnapshot(int group, byte[] inventory, boolean filesOnly) {
    return real.openSnapshot(group, inventory, filesOnly);
  }

  @Override
  public @Nullable Snapshot followSnapshot(int group, byte[] inventory, long memoryBytes) {
    return real.followSnapshot(group, inventory, memoryBytes);
  }

  @Override
  public Install beginInstall(int group) {
    return real.beginInstall(group);
  }

  @Override
  public void drop(int group) {
    real.drop(group);
  }

  @Override
  public Map<Integer, Long> groupBytes() {
    return real.groupBytes();
  }

  @Override
  public long bytesOnDisk() {
    return real.bytesOnDisk();
  }

  @Override
  public KeyMapUse keyMapUse() {
    return real.keyMapUse();
  }

  @Override
  public boolean prepareToLead(int group) {
    return real.prepareToLead(group);
  }

  @Override
  public long reservedBytes() {
    return real.reservedBytes();
  }

  @Override
  public void close() {
    real.close();
  }
}
