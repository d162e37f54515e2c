package dev.semel.simulator.world;

import dev.semel.host.port.Loop;
import dev.semel.simulator.store.MemoryOrderedStore;
import dev.semel.storage.CorruptStore;
import dev.semel.storage.DamagedDisk;
import dev.semel.storage.StateStore;
import dev.semel.storage.blocks.BlockStore;
import dev.semel.vsr.log.Checkpoint;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/**
 * What a machine's state store keeps between processes: a folder of block files, and a map in place
 * of RocksDB. Each process opens the real {@link BlockStore} over them.
 */
public final class FakeStore {
  /** Hears of every state that a group's rows take on. */
  public interface Watcher {
    /** The state is {@code received} if it came from a snapshot, or was found at a boot. */
    void onStored(int group, Checkpoint checkpoint, GroupImage image, boolean received);
  }

  private final World world;
  private final Drive drive;
  private final double missChance;
  private final FakeFolder files;
  private final Ordered ordered = new Ordered();

  /** The process that has the store open, or had it last. */
  private @Nullable FakeProcess user;

  private boolean filesAreRotten;
  private boolean orderedIsRotten;
  private boolean holdsNoGroup = true;

  /** A peek at a row says "not in memory" with {@code missChance}, or if the store does. */
  public FakeStore(World world, Drive drive, double missChance) {
    this(world, drive, missChance, new FakeFolder(world, drive));
  }

  private FakeStore(World world, Drive drive, double missChance, FakeFolder files) {
    this.world = world;
    this.drive = drive;
    this.missChance = missChance;
    this.files = files;
  }

  public StateStore open(FakeProcess fakeProcess, BlockStore.Settings settings, Watcher watcher)
      throws DamagedDisk, IOException {
    user = fakeProcess;
    BlockStore store = BlockStore.open(files.openForStore(fakeProcess), ordered, settings);
    maintain(store, fakeProcess, fakeProcess.thread(drive::syncNanos));
    return new WatchedStore(world, store, this, watcher, missChance);
  }

  public boolean holdsNoGroup() {
    return holdsNoGroup;
  }

  /** A backup of the files, and of what the ordered store has synced. */
  public FakeStore copy() {
    return copyTo(world, drive);
  }

  /** The same backup on another drive, which may belong to another run. */
  public FakeStore copyTo(World otherWorld, Drive otherDrive) {
    FakeStore copy =
        new FakeStore(otherWorld, otherDrive, missChance, files.copyTo(otherWorld, otherDrive));
    copy.ordered.copySynced(ordered);
    copy.filesAreRotten = filesAreRotten;
    copy.holdsNoGroup = holdsNoGroup;
    return copy;
  }

  /** The ordered store keeps no log of its own, so this is what any end of its process does. */
  public void loseUnflushed() {
    if (ordered.crash(world.prng())) {
      world.reached(Rare.UNFLUSHED_CHECKPOINT_LOST);
    }
  }

  public void losePower() {
    files.losePower();
  }

  /**
   * Spoils a bit or a sector of a file, or has some later use of the ordered store find a bad
   * checksum.
   */
  public void rot() {
    if (world.prng().chance(0.7)) {
      filesAreRotten = true;
      files.rot();
    } else {
      orderedIsRotten = true;
    }
  }

  boolean isRotten() {
    return filesAreRotten || orderedIsRotten;
  }

  void setHoldsNoGroup(boolean value) {
    holdsNoGroup = value;
  }

  /** A place at which the process may be killed, or the drive may fail. */
  void beginChange() {
    try {
      if (user != null) {
        drive.beginChange(user);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private void maintain(BlockStore store, FakeProcess fakeProcess, Loop thread) {
    thread.schedule(
        BlockStore.MAINTAIN_NANOS,
        () -> {
          store.maintain(fakeProcess.nanos());
          if (world.erases()) {
            store.erase(0, 0);
          }
          maintain(store, fakeProcess, thread);
        });
  }

  private final class Ordered extends MemoryOrderedStore {
    private long takenBytes;

    @Override
    protected void beforeChange() {
      beginChange();
      takeSpace();
      verify();
    }

    @Override
    public synchronized byte @Nullable [] get(byte[] key) {
      verify();
      return super.get(key);
    }

    @Override
    public synchronized Cursor openCursor(byte[] from, byte[] until) {
      verify();
      return super.openCursor(from, until);
    }

    /** A batch takes its space only at the next change, since RocksDB too buffers it first. */
    private void takeSpace() {
      long bytes = bytesOnDisk();
      try {
        drive.take(bytes - takenBytes);
      } catch (IOException full) {
        throw new UncheckedIOException(full);
      }
      takenBytes = bytes;
    }

    private void verify() {
      if (orderedIsRotten && world.prng().chance(0.3)) {
        throw new CorruptStore("a block fails its checksum", new IOException("simulated rot"));
      }
    }
  }
}
