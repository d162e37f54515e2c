package dev.semel.simulator.world;

import dev.semel.format.RowKey;
import dev.semel.rows.BucketPage;
import dev.semel.rows.GroupChanges;
import dev.semel.rows.KeyPage;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
import dev.semel.storage.CorruptStore;
import dev.semel.storage.KeyMapUse;
import dev.semel.storage.StateStore;
import dev.semel.storage.blocks.BlockStore;
import dev.semel.vsr.log.Checkpoint;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One process's store. After each change it reads the group back whole for the checkers, and looks
 * some keys up to see that the indexes agree with the blocks.
 */
final class WatchedStore implements StateStore {
  private static final int LOOK_UPS = 6;

  private final World world;
  private final BlockStore store;
  private final FakeStore disk;
  private final FakeStore.Watcher watcher;
  private final double missChance;
  private final Map<Integer, GroupImage> images = new HashMap<>();

  WatchedStore(
      World world, BlockStore store, FakeStore disk, FakeStore.Watcher watcher, double missChance) {
    this.world = world;
    this.store = store;
    this.disk = disk;
    this.watcher = watcher;
    this.missChance = missChance;
    disk.setHoldsNoGroup(store.checkpoints().isEmpty());
    store.checkpoints().forEach((group, checkpoint) -> readBack(group, checkpoint, true));
  }

  @Override
  public Map<Integer, Checkpoint> checkpoints() {
    return store.checkpoints();
  }

  @Override
  public Rows rows(int group) {
    return new ColdRows(store.rows(group));
  }

  @Override
  public void write(int group, Checkpoint checkpoint, GroupChanges changes) {
    GroupImage before = images.getOrDefault(group, GroupImage.EMPTY);
    if (before.liveAt(changes.watermarkSeconds()).size() < before.rows().size()) {
      world.reached(Rare.BUCKET_DROPPED);
    }
    if (changes.permanent().stream()
        .anyMatch(it -> it.value() != null && Arrays.equals(it.key(), RowKey.ofRecentEffects()))) {
      world.reached(Rare.EFFECTS_STORED_IN_THEIR_TAILS);
    }
    store.write(group, checkpoint, changes);
    readBack(group, checkpoint, false);
  }

  @Override
  public void flush() {
    store.flush();
  }

  @Override
  public @Nullable Snapshot openSnapshot(int group, byte[] inventory, boolean filesOnly) {
    return store.openSnapshot(group, inventory, filesOnly);
  }

  @Override
  public @Nullable Snapshot followSnapshot(int group, byte[] inventory, long memoryBytes) {
    return store.followSnapshot(group, inventory, memoryBytes);
  }

  @Override
  public Install beginInstall(int group) {
    Install install = store.beginInstall(group);
    return new Install() {
      @Override
      public byte[] inventory() {
        return install.inventory();
      }

      @Override
      public void add(byte[] chunk) {
        install.add(chunk);
      }

      @Override
      public void commit(Checkpoint checkpoint) {
        install.commit(checkpoint);
        world.reached(Rare.SNAPSHOT_INSTALLED);
        readBack(group, checkpoint, true);
        // A crash may also come between this and whatever the caller does next.
        disk.beginChange();
      }

      @Override
      public void abort() {
        install.abort();
        world.reached(Rare.SNAPSHOT_ABORTED);
      }
    };
  }

  @Override
  public void drop(int group) {
    store.drop(group);
    images.remove(group);
    disk.setHoldsNoGroup(store.checkpoints().isEmpty());
    world.reached(Rare.GROUP_DROPPED);
    disk.beginChange();
  }

  @Override
  public Map<Integer, Long> groupBytes() {
    return store.groupBytes();
  }

  @Override
  public long bytesOnDisk() {
    return store.bytesOnDisk();
  }

  @Override
  public KeyMapUse keyMapUse() {
    return store.keyMapUse();
  }

  @Override
  public boolean prepareToLead(int group) {
    return store.prepareToLead(group);
  }

  @Override
  public long reservedBytes() {
    return store.reservedBytes();
  }

  @Override
  public void close() {
    store.close();
  }

  private void readBack(int group, Checkpoint checkpoint, boolean received) {
    disk.setHoldsNoGroup(false);
    try {
      GroupImage image = GroupImage.of(store.allRows(group));
      GroupImage before = images.put(group, image);
      watcher.onStored(group, checkpoint, image, received);
      List<Row> known = new ArrayList<>(image.rows());
      known.addAll(before == null ? List.of() : before.rows());
      for (int i = 0; i < LOOK_UPS && !known.isEmpty(); i++) {
        lookUp(group, world.prng().pick(known).key(), image);
      }
    } catch (CorruptStore damage) {
      // The node must find rot by its own reads, so this one tells it nothing.
      if (!disk.isRotten()) {
        throw damage;
      }
    }
  }

  private void lookUp(int group, byte[] key, GroupImage image) {
    String found = GroupImage.describe(store.rows(group).get(key));
    String wanted = GroupImage.describe(image.get(key));
    if (!found.equals(wanted)) {
      throw new Violation("a look-up finds the stored row", found + " in place of " + wanted);
    }
  }

  private final class ColdRows implements Rows {
    private final Rows rows;

    ColdRows(Rows rows) {
      this.rows = rows;
    }

    @Override
    public @Nullable Row peek(byte[] key) {
      if (world.prng().chance(missChance)) {
        world.reached(Rare.ROW_NOT_IN_MEMORY);
        return NOT_IN_MEMORY;
      }
      return rows.peek(key);
    }

    @Override
    public @Nullable Row get(byte[] key) {
      return rows.get(key);
    }

    @Override
    public List<Row> scan(byte[] from, byte[] until, int limit) {
      return rows.scan(from, until, limit);
    }

    @Override
    public BucketPage expiringRows(long bucket, byte[] position, Predicate<byte[]> wanted) {
      return rows.expiringRows(bucket, position, wanted);
    }

    @Override
    public KeyPage expiringKeys(
        byte[] family, long throughSeconds, byte @Nullable [] cursor, int limit) {
      // Short pages, so that a few records already need a cursor.
      KeyPage page = rows.expiringKeys(family, throughSeconds, cursor, world.prng().between(8, 64));
      if (!page.keys().isEmpty()) {
        world.reached(Rare.RECORDS_LISTED_FOR_STUCK_EFFECT);
      }
      return page;
    }
  }
}
