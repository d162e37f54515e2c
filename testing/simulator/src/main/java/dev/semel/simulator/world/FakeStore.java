package dev.semel.simulator.world;

import dev.semel.rows.Change;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
import dev.semel.storage.CorruptStore;
import dev.semel.storage.StateStore;
import dev.semel.vsr.log.Checkpoint;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A machine's state store, in memory. It outlives the processes that {@link #open} it. */
public final class FakeStore {
  /** Hears of every state that a group's rows take on. */
  public interface Watcher {
    void onStored(int group, Checkpoint checkpoint, GroupImage image, boolean snapshot);
  }

  private record Version(Checkpoint checkpoint, GroupImage image) {}

  /** What a crash can leave of one group: the flushed version, if any, or one written since. */
  private static final class Versions {
    @Nullable Version flushed;
    final List<Version> unflushed = new ArrayList<>();

    @Nullable Version latest() {
      return unflushed.isEmpty() ? flushed : unflushed.getLast();
    }

    void settleOn(@Nullable Version version) {
      flushed = version;
      unflushed.clear();
    }
  }

  private final World world;
  private final Drive drive;
  private final double missChance;
  private final TreeMap<Integer, Versions> groups = new TreeMap<>();
  private boolean rotten;

  /** A peek says "not in memory" with {@code missChance}. */
  public FakeStore(World world, Drive drive, double missChance) {
    this.world = world;
    this.drive = drive;
    this.missChance = missChance;
  }

  public StateStore open(FakeProcess fakeProcess, Watcher watcher) {
    return new Handle(fakeProcess, watcher);
  }

  public boolean holdsNoGroup() {
    return groups.values().stream().allMatch(versions -> versions.latest() == null);
  }

  /** A backup of what is flushed. */
  public FakeStore copy() {
    FakeStore copy = new FakeStore(world, drive, missChance);
    groups.forEach((group, versions) -> copy.versions(group).settleOn(versions.flushed));
    return copy;
  }

  /** The store keeps no log of its own, so this is what any end of its process does. */
  public void loseUnflushed() {
    for (Versions versions : groups.values()) {
      if (!versions.unflushed.isEmpty()) {
        boolean keepOne = world.prng().chance(0.3);
        versions.settleOn(keepOne ? world.prng().pick(versions.unflushed) : versions.flushed);
        world.reached(Rare.UNFLUSHED_CHECKPOINT_LOST);
      }
    }
  }

  /** Some later read or flush will find a bad checksum. */
  public void rot() {
    rotten = true;
  }

  private Versions versions(int group) {
    return groups.computeIfAbsent(group, key -> new Versions());
  }

  private GroupImage image(int group) {
    Version latest = versions(group).latest();
    return latest == null ? GroupImage.EMPTY : latest.image();
  }

  private void touchDisk() {
    if (rotten && world.prng().chance(0.3)) {
      throw new CorruptStore("a block fails its checksum", new IOException("simulated rot"));
    }
  }

  private final class Handle implements StateStore {
    private final FakeProcess fakeProcess;
    private final Watcher watcher;

    Handle(FakeProcess fakeProcess, Watcher watcher) {
      this.fakeProcess = fakeProcess;
      this.watcher = watcher;
    }

    @Override
    public Map<Integer, Checkpoint> checkpoints() {
      Map<Integer, Checkpoint> checkpoints = new TreeMap<>();
      groups.forEach(
          (group, versions) -> {
            Version latest = versions.latest();
            if (latest != null) {
              checkpoints.put(group, latest.checkpoint());
            }
          });
      return checkpoints;
    }

    @Override
    public Rows rows(int group) {
      return new LiveRows(group);
    }

    @Override
    public void write(
        int group, Checkpoint checkpoint, List<Change> changes, long watermarkSeconds) {
      beginChange();
      GroupImage image = image(group).with(changes, watermarkSeconds);
      versions(group).unflushed.add(new Version(checkpoint, image));
      watcher.onStored(group, checkpoint, image, /* snapshot= */ false);
    }

    @Override
    public void flush() {
      beginChange();
      touchDisk();
      for (Versions versions : groups.values()) {
        if (!versions.unflushed.isEmpty()) {
          Version latest = versions.unflushed.getLast();
          GroupImage live = latest.image().withoutExpired();
          if (live.rows().size() < latest.image().rows().size()) {
            world.reached(Rare.BUCKET_DROPPED);
          }
          versions.settleOn(new Version(latest.checkpoint(), live));
        }
      }
    }

    @Override
    public @Nullable Snapshot openSnapshot(int group) {
      Version latest = versions(group).latest();
      return latest == null ? null : new Reader(latest);
    }

    @Override
    public Install beginInstall(int group) {
      List<Row> added = new ArrayList<>();
      return new Install() {
        @Override
        public void add(List<Row> rows) {
          beginChange();
          added.addAll(rows);
        }

        @Override
        public void commit(Checkpoint checkpoint) {
          beginChange();
          GroupImage image = GroupImage.of(added);
          versions(group).settleOn(new Version(checkpoint, image));
          world.reached(Rare.SNAPSHOT_INSTALLED);
          watcher.onStored(group, checkpoint, image, /* snapshot= */ true);
          // A crash may also come between this and whatever the caller does next.
          beginChange();
        }

        @Override
        public void abort() {
          world.reached(Rare.SNAPSHOT_ABORTED);
        }
      };
    }

    @Override
    public void drop(int group) {
      beginChange();
      groups.remove(group);
      world.reached(Rare.GROUP_DROPPED);
      beginChange();
    }

    @Override
    public long bytesOnDisk() {
      return 0;
    }

    @Override
    public void close() {}

    private void beginChange() {
      try {
        drive.beginChange(fakeProcess);
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
  }

  private final class LiveRows implements Rows {
    private final int group;

    LiveRows(int group) {
      this.group = group;
    }

    @Override
    public @Nullable Row peek(byte[] key) {
      if (world.prng().chance(missChance)) {
        world.reached(Rare.ROW_NOT_IN_MEMORY);
        return NOT_IN_MEMORY;
      }
      return image(group).get(key);
    }

    @Override
    public @Nullable Row get(byte[] key) {
      touchDisk();
      return image(group).get(key);
    }

    @Override
    public List<Row> scan(byte[] from, byte[] until, int limit) {
      touchDisk();
      return image(group).scan(from, until, limit);
    }

    @Override
    public List<byte[]> expiringKeys(byte[] from, byte[] until, long throughSeconds, int limit) {
      touchDisk();
      return image(group).expiringKeys(from, until, throughSeconds, limit);
    }
  }

  private final class Reader implements StateStore.Snapshot {
    private final Version version;
    private int next;

    Reader(Version version) {
      this.version = version;
    }

    @Override
    public Checkpoint checkpoint() {
      return version.checkpoint();
    }

    @Override
    public List<Row> next(int maxBytes) {
      touchDisk();
      List<Row> rows = version.image().rows();
      int first = next;
      for (int bytes = 0; next < rows.size() && (next == first || bytes < maxBytes); next++) {
        bytes += rows.get(next).key().length + rows.get(next).value().length;
      }
      return List.copyOf(rows.subList(first, next));
    }

    @Override
    public void close() {}
  }
}
