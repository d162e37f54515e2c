package dev.semel.storage.wal;

import dev.semel.storage.Disk;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;

/** A folder in memory that loses whatever {@link Disk} allows it to, and can fail at any call. */
public final class FakeDisk implements Disk {
  private static final int SECTOR_BYTES = 16;

  private static final class File {
    byte[] current = new byte[0];
    byte[] durable = new byte[0];

    /** What a failed sync left readable, and no later one writes unless it is written again. */
    final BitSet dropped = new BitSet();

    int failingReads;
    int rottenOffset = -1;

    byte[] forDisk() {
      byte[] bytes = current.clone();
      dropped.stream().forEach(at -> bytes[at] = at < durable.length ? durable[at] : 0);
      return bytes;
    }
  }

  private final Executor completions;
  private Map<String, File> names = new TreeMap<>();
  private Map<String, File> durableNames = new TreeMap<>();
  private final LongAdder reads = new LongAdder();
  private volatile long freeBytes = Long.MAX_VALUE;
  private int changes;
  private int failAt = -1;
  private int created;

  /** Whether the page cache holds every file, or none. */
  public boolean cached;

  public FakeDisk(Executor completions) {
    this.completions = completions;
  }

  /** Makes the change or sync that is this many from now fail, once. */
  public void failAfter(int count) {
    failAt = changes + count;
  }

  /** Makes this many of a file's next reads fail, as a bad sector does. */
  public void failReads(String name, int count) {
    names.get(name).failingReads = count;
  }

  public long reads() {
    return reads.sum();
  }

  public int changes() {
    return changes;
  }

  int segmentsCreated() {
    return created;
  }

  /** The live contents, for a test to damage. */
  public byte[] contents(String name) {
    return names.get(name).current;
  }

  /** Flips a synced bit on the disk, and leaves the page cache's copy as it was. */
  public void rotBeneathTheCache(String name, int offset) {
    names.get(name).rottenOffset = offset;
  }

  @Override
  public void dropCached(String name) {
    File file = names.get(name);
    if (file != null && file.rottenOffset >= 0) {
      file.current[file.rottenOffset] ^= 1;
      file.rottenOffset = -1;
    }
  }

  public void truncate(String name, int size) {
    names.get(name).current = Arrays.copyOf(contents(name), size);
  }

  /** Each unsynced sector and each unsynced name is kept with this probability. */
  public void cutPower(Random random, double kept) {
    Map<String, File> survivors = new TreeMap<>(durableNames);
    survivors.keySet().removeIf(name -> !names.containsKey(name) && random.nextDouble() < kept);
    names.forEach(
        (name, file) -> {
          if (random.nextDouble() < kept) {
            survivors.put(name, file);
          }
        });
    survivors.replaceAll((_, file) -> tear(file, random, kept));
    names = survivors;
    durableNames = new TreeMap<>(survivors);
  }

  private static File tear(File file, Random random, double kept) {
    int size = random.nextDouble() < kept ? file.current.length : file.durable.length;
    byte[] written = file.forDisk();
    File torn = new File();
    torn.current = Arrays.copyOf(file.durable, size);
    for (int at = 0; at < size; at += SECTOR_BYTES) {
      if (random.nextDouble() < kept) {
        System.arraycopy(written, at, torn.current, at, Math.min(SECTOR_BYTES, size - at));
      }
    }
    torn.durable = torn.current.clone();
    return torn;
  }

  @Override
  public List<String> list() {
    return List.copyOf(names.keySet());
  }

  @Override
  public void create(String name, long size) throws IOException {
    change();
    if (names.putIfAbsent(name, new File()) != null) {
      throw new FileAlreadyExistsException(name);
    }
    names.get(name).current = new byte[(int) size];
    created += size > 0 ? 1 : 0;
  }

  @Override
  public long size(String name) throws IOException {
    return file(name).current.length;
  }

  @Override
  public byte[] read(String name, long offset, int length) throws IOException {
    reads.increment();
    if (file(name).failingReads > 0) {
      file(name).failingReads--;
      throw new IOException("Eingabe-/Ausgabefehler");
    }
    byte[] bytes = new byte[length];
    System.arraycopy(file(name).current, (int) offset, bytes, 0, length);
    return bytes;
  }

  @Override
  public byte[] readCached(String name, long offset, int length) {
    byte[] bytes = cached && names.containsKey(name) ? names.get(name).current : null;
    return bytes == null ? null : Arrays.copyOfRange(bytes, (int) offset, (int) offset + length);
  }

  @Override
  public void write(String name, long offset, byte[] bytes, int length) throws IOException {
    change();
    File file = file(name);
    file.current =
        Arrays.copyOf(file.current, Math.max(file.current.length, (int) offset + length));
    System.arraycopy(bytes, 0, file.current, (int) offset, length);
    file.dropped.clear((int) offset, (int) offset + length);
  }

  @Override
  public void rename(String from, String to) throws IOException {
    change();
    names.put(to, file(from));
    names.remove(from);
  }

  @Override
  public void delete(String name) throws IOException {
    change();
    if (names.remove(name) == null) {
      throw new NoSuchFileException(name);
    }
  }

  @Override
  public long freeBytes() {
    return freeBytes;
  }

  /** Sets what {@link #freeBytes} reports. Writes do not lower it. */
  public void setFreeBytes(long bytes) {
    freeBytes = bytes;
  }

  @Override
  public void sync(String name, Runnable whenDurable) throws IOException {
    File file = file(name);
    if (changes == failAt) {
      file.dropped.set(0, file.current.length);
    }
    change();
    byte[] covered = file.forDisk();
    completions.execute(
        () -> {
          file.durable = covered;
          whenDurable.run();
        });
  }

  @Override
  public void syncFolder(Runnable whenDurable) throws IOException {
    change();
    Map<String, File> covered = new TreeMap<>(names);
    completions.execute(
        () -> {
          durableNames = covered;
          whenDurable.run();
        });
  }

  private void change() throws IOException {
    if (changes++ == failAt) {
      throw new IOException("the disk failed");
    }
  }

  private File file(String name) throws IOException {
    File file = names.get(name);
    if (file == null) {
      throw new NoSuchFileException(name);
    }
    return file;
  }
}
