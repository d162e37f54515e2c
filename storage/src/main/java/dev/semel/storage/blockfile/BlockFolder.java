package dev.semel.storage.blockfile;

import dev.semel.base.ByteWriter;
import dev.semel.base.Invariant;
import dev.semel.rows.RowHash;
import dev.semel.storage.CorruptStore;
import dev.semel.storage.Disk;
import dev.semel.storage.SyncedReads;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The store's files, and how long each lives. A group, a snapshot or an install <i>holds</i> the
 * files that it uses. One that nobody holds is deleted, but only once a later flush has made it
 * certain that no crash brings back a checkpoint that lists it. Thread-safe.
 */
public final class BlockFolder implements FileBytes {
  private interface Call<T> {
    T run() throws IOException;
  }

  private interface Change {
    void run() throws IOException;
  }

  private interface Sync {
    void run(Runnable whenDurable) throws IOException;
  }

  /** One file on the disk. */
  public static final class Usage {
    private final long id;
    private long bytes;
    private int holders;

    private Usage(long id, long bytes) {
      this.id = id;
      this.bytes = bytes;
    }
  }

  /** Each writer uses one for every bucket that a checkpoint adds to. */
  private static final int KEPT_BUFFERS = 16;

  private final Disk disk;
  private final Long2ObjectOpenHashMap<Usage> files = new Long2ObjectOpenHashMap<>();
  private final List<Usage> released = new ArrayList<>();
  private final ArrayDeque<Usage> garbage = new ArrayDeque<>();
  private final Deque<ByteWriter> buffers = new LinkedBlockingDeque<>(KEPT_BUFFERS);
  private long nextId;
  private volatile long bytes;

  /** Starts with no file held. Call {@link #releaseUnheld} once the groups hold theirs. */
  public BlockFolder(Disk disk) {
    this.disk = disk;
    long found = 0;
    for (String name : call(disk::list)) {
      long id = BlockFile.idOf(name);
      if (id >= 0) {
        Usage usage = new Usage(id, call(() -> disk.size(name)));
        files.put(id, usage);
        found += usage.bytes;
        nextId = Math.max(nextId, id + 1);
      }
    }
    bytes = found;
  }

  public static CorruptStore damage(BlockFile file, String what) {
    return new CorruptStore("the state store's file " + file.name() + " " + what);
  }

  public long bytes() {
    return bytes;
  }

  /** Makes an empty file, which the caller holds. Its name is durable after {@link #syncNames}. */
  public BlockFile create(long bucket, RowHash rowHash) {
    BlockFile file;
    synchronized (this) {
      file = BlockFile.empty(nextId++, bucket, rowHash);
      files.put(file.id(), new Usage(file.id(), 0));
      hold(List.of(file));
    }
    change(() -> disk.create(file.name(), 0));
    return file;
  }

  /** Reads as this does, but throws {@link NotCached} where that would wait for the disk. */
  public FileBytes onlyCached() {
    return new FileBytes() {
      @Override
      public byte[] read(BlockFile file, int offset, int length) {
        byte[] cached = disk.readCached(file.name(), offset, length);
        if (cached == null) {
          throw new NotCached();
        }
        return cached;
      }

      @Override
      public void read(BlockFile file, int offset, byte[] into, int at, int length) {
        if (!disk.readCached(file.name(), offset, into, at, length)) {
          throw new NotCached();
        }
      }
    };
  }

  /** Makes the file's next reads come from the disk. */
  public void dropCached(BlockFile file) {
    disk.dropCached(file.name());
  }

  @Override
  public byte[] read(BlockFile file, int offset, int length) {
    return read(file, name -> disk.read(name, offset, length));
  }

  @Override
  public void read(BlockFile file, int offset, byte[] into, int at, int length) {
    var _ =
        read(
            file,
            name -> {
              disk.read(name, offset, into, at, length);
              return into;
            });
  }

  private static byte[] read(BlockFile file, SyncedReads.Read<byte[]> read) {
    return call(
        () -> {
          try {
            return SyncedReads.read("the state store's file ", file.name(), read);
          } catch (NoSuchFileException | EOFException lost) {
            throw damage(file, "is missing or cut short");
          }
        });
  }

  /** An empty buffer for {@link #write}. One that has been used before is likely to be in cache. */
  public ByteWriter takeBuffer() {
    return Objects.requireNonNullElseGet(buffers.pollFirst(), ByteWriter::new);
  }

  /** Writes a buffer durably, and takes it back. */
  void write(long id, int offset, ByteWriter buffer) {
    write(id, offset, buffer.array(), buffer.size());
    giveBack(buffer);
  }

  /** Takes back a buffer from {@link #takeBuffer}, unless it has grown far beyond a piece. */
  public void giveBack(ByteWriter buffer) {
    if (buffer.array().length <= 4 * FileAppender.PIECE_BYTES) {
      buffer.truncate(0);
      buffers.offerFirst(buffer);
    }
  }

  private void write(long id, int offset, byte[] array, int length) {
    String name = BlockFile.nameOf(id);
    change(() -> disk.write(name, offset, array, length));
    await(done -> disk.sync(name, done));
    synchronized (this) {
      Usage usage = files.get(id);
      resize(usage, Math.max(usage.bytes, (long) offset + length));
    }
  }

  /** Adds bytes that are no frames to a file, durably, and describes it with the given figures. */
  public BlockFile append(BlockFile file, byte[] bytes, int length, long digest, int keys) {
    for (int at = 0; at < length; at += FileAppender.PIECE_BYTES) {
      int piece = Math.min(FileAppender.PIECE_BYTES, length - at);
      if (at == 0) {
        write(file.id(), file.length(), bytes, piece);
      } else {
        write(file.id(), file.length() + at, takeBuffer().raw(bytes, at, piece));
      }
    }
    return new BlockFile(
        file.id(), file.bucket(), file.rowHash(), file.length() + length, digest, keys, 0);
  }

  public long freeBytes() {
    return call(disk::freeBytes);
  }

  public void syncNames() {
    await(disk::syncFolder);
  }

  /** Replaces a small file atomically and durably. One thread at a time may call. */
  public void replace(String name, byte[] contents) {
    String next = name + ".next";
    change(
        () -> {
          try {
            disk.delete(next);
          } catch (NoSuchFileException usual) {
            // Only a crash leaves one.
          }
          disk.create(next, 0);
          disk.write(next, 0, contents, contents.length);
        });
    await(done -> disk.sync(next, done));
    change(() -> disk.rename(next, name));
    syncNames();
  }

  public synchronized void hold(List<BlockFile> held) {
    for (BlockFile file : held) {
      Usage usage = files.get(file.id());
      if (usage == null || usage.bytes < file.bytes()) {
        throw damage(file, "is missing or cut short");
      }
      usage.holders++;
    }
  }

  /** Holds a file unless it is on its way out, and returns whether it did. */
  public synchronized boolean tryHold(BlockFile file) {
    Usage usage = files.get(file.id());
    if (usage == null || usage.holders == 0) {
      return false;
    }
    usage.holders++;
    return true;
  }

  public synchronized void release(List<BlockFile> held) {
    for (BlockFile file : held) {
      Usage usage = files.get(file.id());
      if (--usage.holders == 0) {
        released.add(usage);
      }
    }
  }

  public synchronized void releaseUnheld() {
    files.values().stream().filter(usage -> usage.holders == 0).forEach(released::add);
  }

  /** The files that were released since the last call. A flush takes them before it syncs. */
  public synchronized List<Usage> takeReleased() {
    List<Usage> taken = List.copyOf(released);
    released.clear();
    return taken;
  }

  public synchronized void allowDeleting(List<Usage> taken) {
    garbage.addAll(taken);
  }

  /** Deletes garbage until about this much is freed. One thread at a time may call. */
  public void deleteGarbage(long mostBytes) {
    for (long freed = 0; freed < mostBytes; ) {
      Usage usage;
      synchronized (this) {
        usage = garbage.poll();
        if (usage == null) {
          return;
        }
        freed += usage.bytes;
        files.remove(usage.id);
        resize(usage, 0);
      }
      change(() -> disk.delete(BlockFile.nameOf(usage.id)));
    }
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // The caller has the lock.
  private void resize(Usage usage, long size) {
    bytes += size - usage.bytes;
    usage.bytes = size;
  }

  private static void await(Sync sync) {
    AtomicBoolean durable = new AtomicBoolean();
    change(() -> sync.run(() -> durable.set(true)));
    Invariant.check(durable.get(), "a sync of the store's disk blocks until it is done");
  }

  private static void change(Change change) {
    call(
        () -> {
          change.run();
          return true;
        });
  }

  private static <T> T call(Call<T> call) {
    try {
      return call.run();
    } catch (IOException cause) {
      throw new UncheckedIOException("the state store failed: " + cause, cause);
    }
  }
}
