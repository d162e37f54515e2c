package dev.semel.simulator.world;

import dev.semel.storage.Disk;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The folder of a log or of a store. It outlives the processes that {@link #open} it. */
public final class FakeFolder {
  /** A row takes up to three reads, so about half of the rows are found in the page cache. */
  private static final double PAGE_CACHE_HIT_CHANCE = 0.75;

  /** One atomic change to the list of names: a create, a rename or a delete. */
  private record Relink(long number, @Nullable String from, @Nullable String to, FakeFile file) {
    void applyTo(Map<String, FakeFile> names) {
      if (from != null) {
        names.remove(from, file);
      }
      if (to != null) {
        names.put(to, file);
      }
    }
  }

  private final World world;
  private final Drive drive;
  private final TreeMap<String, FakeFile> visible = new TreeMap<>();
  private final TreeMap<String, FakeFile> durable = new TreeMap<>();
  private final ArrayDeque<Relink> unsynced = new ArrayDeque<>();
  private long relinks;

  public FakeFolder(World world, Drive drive) {
    this.world = world;
    this.drive = drive;
  }

  public Disk open(FakeProcess fakeProcess) {
    return new Handle(fakeProcess, false);
  }

  /** The store waits for its syncs, so these are done when they return. */
  Disk openForStore(FakeProcess fakeProcess) {
    return new Handle(fakeProcess, true);
  }

  /** A backup of the folder as processes see it now. */
  public FakeFolder copy() {
    return copyTo(world, drive);
  }

  /** The same backup on another drive, which may belong to another run. */
  public FakeFolder copyTo(World otherWorld, Drive otherDrive) {
    return new FakeFolder(otherWorld, otherDrive).filledWith(visible, FakeFile::contents);
  }

  /** What the worst power cut would leave. */
  public FakeFolder syncedCopy() {
    return new FakeFolder(world, drive).filledWith(durable, FakeFile::syncedContents);
  }

  /** Keeps a random part of what was not synced. */
  public void losePower() {
    for (Relink relink : unsynced) {
      if (world.prng().nextBoolean()) {
        relink.applyTo(durable);
      } else {
        world.reached(Rare.UNSYNCED_RENAME_LOST);
      }
    }
    unsynced.clear();
    durable.values().forEach(file -> file.losePower(world));
    visible.clear();
    visible.putAll(durable);
  }

  /**
   * Lets the kernel write everything back, then flips one bit or makes one sector unreadable. It
   * may be one that is not used.
   */
  public void rot() {
    syncNamesThrough(relinks);
    visible.values().forEach(file -> file.syncThrough(file.writes()));
    List<FakeFile> files = visible.values().stream().filter(f -> f.contents().length > 0).toList();
    if (files.isEmpty()) {
      return;
    }
    FakeFile file = world.prng().pick(files);
    if (world.prng().chance(0.6)) {
      file.rot(world.prng());
    } else {
      file.spoilSector(world.prng());
    }
  }

  private FakeFolder filledWith(Map<String, FakeFile> files, Function<FakeFile, byte[]> contents) {
    files.forEach((name, file) -> visible.put(name, new FakeFile(contents.apply(file))));
    durable.putAll(visible);
    return this;
  }

  private void relink(@Nullable String from, @Nullable String to, FakeFile file) {
    Relink relink = new Relink(++relinks, from, to, file);
    relink.applyTo(visible);
    unsynced.add(relink);
  }

  private void syncNamesThrough(long number) {
    while (!unsynced.isEmpty() && unsynced.element().number() <= number) {
      unsynced.remove().applyTo(durable);
    }
  }

  private FakeFile file(String name) throws NoSuchFileException {
    FakeFile file = visible.get(name);
    if (file == null) {
      throw new NoSuchFileException(name);
    }
    return file;
  }

  private final class Handle implements Disk {
    private final FakeProcess fakeProcess;
    private final boolean ofStore;

    Handle(FakeProcess fakeProcess, boolean ofStore) {
      this.ofStore = ofStore;
      this.fakeProcess = fakeProcess;
    }

    @Override
    public List<String> list() {
      return List.copyOf(visible.keySet());
    }

    @Override
    public void create(String name, long size) throws IOException {
      drive.beginChange(fakeProcess);
      if (visible.containsKey(name)) {
        throw new FileAlreadyExistsException(name);
      }
      FakeFile file = new FakeFile(new byte[0]);
      relink(null, name, file);
      writeWhatFits(file, 0, new byte[Math.toIntExact(size)]);
    }

    @Override
    public long size(String name) throws IOException {
      return file(name).contents().length;
    }

    @Override
    public byte[] read(String name, long offset, int length) throws IOException {
      byte[] contents = file(name).contents();
      if (offset + length > contents.length) {
        throw new EOFException(name);
      }
      drive.beginRead(file(name).hasBadSector(offset, length));
      return Arrays.copyOfRange(contents, (int) offset, (int) offset + length);
    }

    @Override
    public byte @Nullable [] readCached(String name, long offset, int length) {
      try {
        return world.prng().chance(PAGE_CACHE_HIT_CHANCE) ? read(name, offset, length) : null;
      } catch (IOException miss) {
        return null;
      }
    }

    @Override
    public void write(String name, long offset, byte[] bytes, int length) throws IOException {
      drive.beginChange(fakeProcess);
      writeWhatFits(file(name), Math.toIntExact(offset), Arrays.copyOf(bytes, length));
    }

    @Override
    public void rename(String from, String to) throws IOException {
      drive.beginChange(fakeProcess);
      drive.take(visible.containsKey(to) ? -size(to) : 0);
      relink(from, to, file(from));
    }

    @Override
    public void delete(String name) throws IOException {
      drive.beginChange(fakeProcess);
      drive.take(-size(name));
      relink(name, null, file(name));
      world.reached(ofStore ? Rare.STORE_FILE_DELETED : Rare.SEGMENT_FREED);
    }

    @Override
    public long freeBytes() {
      return drive.freeBytes();
    }

    @Override
    public void sync(String name, Runnable whenDurable) throws IOException {
      FakeFile file = file(name);
      long covered = file.writes();
      afterSync(() -> file.syncThrough(covered), whenDurable);
    }

    @Override
    public void syncFolder(Runnable whenDurable) throws IOException {
      long covered = relinks;
      afterSync(() -> syncNamesThrough(covered), whenDurable);
    }

    /** As on a real disk, a write that fails for want of space has still used what there was. */
    private void writeWhatFits(FakeFile file, int offset, byte[] bytes) throws IOException {
      int size = file.contents().length;
      int fitting = Math.clamp(size + drive.freeBytes() - offset, 0, bytes.length);
      if (fitting > 0) {
        file.write(offset, fitting == bytes.length ? bytes : Arrays.copyOf(bytes, fitting));
        drive.take(file.contents().length - size);
      }
      drive.take(bytes.length - fitting);
    }

    private void afterSync(Runnable makeDurable, Runnable whenDurable) throws IOException {
      drive.beginChange(fakeProcess);
      if (ofStore) {
        makeDurable.run();
        whenDurable.run();
        return;
      }
      world.after(
          drive.syncNanos(),
          () -> {
            if (fakeProcess.isAlive()) {
              makeDurable.run();
              whenDurable.run();
            }
          });
    }
  }
}
