package dev.semel.storage;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A real folder. Any number of threads may use one file at once. An interrupt fails no call, since
 * event loops read here, and an application's code may interrupt those at any time.
 */
public final class FileDisk implements Disk, Closeable {
  /**
   * A new file is filled in writes of this size. Linux caches a file in units as large as the
   * writes that made them, and every later write or sync walks the whole of each unit it touches.
   */
  private static final int FILL_BYTES = 64 << 10;

  /** A new file is synced in pieces, or the log's own syncs would queue behind all of it. */
  private static final int FILL_SYNC_BYTES = 1 << 20;

  /**
   * Only a file of up to this size is filled, which makes its first syncs quicker. A log makes
   * larger ones as it grows under load, and would write each byte twice just when the disk is full.
   */
  private static final int MOST_FILLED_BYTES = 1 << 20;

  private static final int PAGE_BYTES = 64 << 10;
  private static final int READ_BYTES = 256 << 10;

  /** A call that may be repeated, since it names its offset. */
  private interface Call {
    void on(FileChannel file) throws IOException;
  }

  private static final class OpenFile {
    final FileChannel channel;
    final PageCacheReader cached;
    volatile long usedNanos = System.nanoTime();

    OpenFile(Path path, Set<OpenOption> access) throws IOException {
      channel = FileChannel.open(path, access);
      cached = new PageCacheReader(path);
    }

    /** The channel goes last, so that no event loop waits while a deleted file is freed. */
    void close() throws IOException {
      cached.close();
      channel.close();
    }
  }

  private final Path folder;
  private final int mostOpen;
  private final Set<OpenOption> access;

  /** It changes only under this object's monitor, which an event loop never takes. */
  private final Map<String, OpenFile> open = new ConcurrentHashMap<>();

  private boolean closed;

  /** Uses this folder, after making it durably if it does not exist, and keeps its files open. */
  public FileDisk(Path folder) throws IOException {
    this(folder, Integer.MAX_VALUE);
  }

  /** For a folder of many files: only the most recently used ones stay open. */
  public FileDisk(Path folder, int mostOpen) throws IOException {
    this(folder, mostOpen, Set.of(READ, WRITE));
    Folders.create(folder);
  }

  private FileDisk(Path folder, int mostOpen, Set<OpenOption> access) {
    this.folder = folder;
    this.mostOpen = mostOpen;
    this.access = access;
  }

  /** For a folder that exists, and that may be on a read-only volume. */
  public static FileDisk readOnly(Path folder) {
    return new FileDisk(folder, Integer.MAX_VALUE, Set.of(READ));
  }

  @Override
  public List<String> list() throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.map(file -> file.getFileName().toString()).sorted().toList();
    }
  }

  @Override
  public void create(String name, long size) throws IOException {
    Files.createFile(folder.resolve(name));
    if (size > MOST_FILLED_BYTES && PageCache.LINUX && allocate(folder.resolve(name), size)) {
      sync(name, () -> {});
      return;
    }
    byte[] zeros = new byte[(int) Math.min(size, FILL_BYTES)];
    for (long offset = 0; offset < size; offset += zeros.length) {
      write(name, offset, zeros, (int) Math.min(zeros.length, size - offset));
      long end = offset + zeros.length;
      if (end % FILL_SYNC_BYTES == 0 || end >= size) {
        sync(name, () -> {});
      }
    }
  }

  /** Returns false if that failed. Filling the file then says why, or works after all. */
  private static boolean allocate(Path file, long size) {
    int error = -1;
    try (Arena arena = Arena.ofConfined()) {
      int descriptor =
          (int) Libc.OPEN.invokeExact(arena.allocateFrom(file.toString()), Libc.O_RDWR_CLOEXEC);
      if (descriptor >= 0) {
        error = (int) Libc.POSIX_FALLOCATE.invokeExact(descriptor, 0L, size);
        Libc.CLOSE.invokeExact(descriptor);
      }
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
    return error == 0;
  }

  @Override
  public long size(String name) throws IOException {
    return Files.size(folder.resolve(name));
  }

  @Override
  public byte[] read(String name, long offset, int length) throws IOException {
    byte[] bytes = new byte[length];
    read(name, offset, bytes, 0, length);
    return bytes;
  }

  @Override
  public void read(String name, long offset, byte[] into, int at, int length) throws IOException {
    ByteBuffer buffer = ByteBuffer.wrap(into).slice(at, length);
    while (buffer.position() < length) {
      // The JDK reads through a native buffer of the same size, and each thread keeps its largest.
      buffer.limit(Math.min(length, buffer.position() + READ_BYTES));
      use(
          name,
          file -> {
            if (file.read(buffer, offset + buffer.position()) < 0) {
              throw new EOFException(folder.resolve(name) + " ends before " + (offset + length));
            }
          });
    }
  }

  @Override
  public byte @Nullable [] readCached(String name, long offset, int length) {
    byte[] bytes = length > PageCacheReader.MOST_BYTES ? null : new byte[length];
    return bytes != null && readCached(name, offset, bytes, 0, length) ? bytes : null;
  }

  @Override
  public boolean readCached(String name, long offset, byte[] into, int at, int length) {
    OpenFile file = touch(name);
    return file != null && file.cached.read(offset, into, at, length);
  }

  @Override
  public void dropCached(String name) {
    PageCache.drop(folder.resolve(name));
  }

  @Override
  public void write(String name, long offset, byte[] bytes, int length) throws IOException {
    Trickle trickle = Trickle.ofTask();
    if (trickle == null) {
      write(name, offset, ByteBuffer.wrap(bytes, 0, length));
      return;
    }
    int mostBytes = trickle.pieceBytes();
    for (int at = 0, piece; at < length; at += piece) {
      // Pieces end where pages do, so that none is written twice.
      piece = Math.min(length - at, mostBytes - (int) ((offset + at) % PAGE_BYTES));
      trickle.await(piece);
      write(name, offset, ByteBuffer.wrap(bytes, at, piece));
      if (at + piece < length) {
        PageCache.startWriting(folder.resolve(name), offset + at, piece);
      }
    }
  }

  /** The start of the buffer's array stands at this offset of the file. */
  private void write(String name, long offset, ByteBuffer buffer) throws IOException {
    while (buffer.hasRemaining()) {
      use(name, file -> file.write(buffer, offset + buffer.position()));
    }
  }

  @Override
  public void rename(String from, String to) throws IOException {
    Files.move(folder.resolve(from), folder.resolve(to), StandardCopyOption.ATOMIC_MOVE);
    forget(from);
    forget(to);
  }

  @Override
  public void delete(String name) throws IOException {
    Files.delete(folder.resolve(name));
    forget(name);
  }

  @Override
  public long freeBytes() {
    return folder.toFile().getUsableSpace();
  }

  /**
   * On Linux this is fdatasync, which covers a change of size, and writes through any descriptor.
   */
  @Override
  public void sync(String name, Runnable whenDurable) throws IOException {
    use(name, file -> file.force(false));
    whenDurable.run();
  }

  @Override
  public void syncFolder(Runnable whenDurable) throws IOException {
    Folders.sync(folder);
    whenDurable.run();
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    for (String name : open.keySet()) {
      forget(name);
    }
  }

  private void use(String name, Call call) throws IOException {
    boolean interrupted = false;
    try {
      while (true) {
        interrupted |= Thread.interrupted();
        try {
          call.on(channel(name));
          return;
        } catch (ClosedChannelException _) {
          // The file was evicted, or an interrupt came during some thread's call. It opens again.
        }
      }
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private @Nullable OpenFile touch(String name) {
    OpenFile file = open.get(name);
    if (file != null) {
      file.usedNanos = System.nanoTime();
    }
    return file;
  }

  /** An open file needs no lock, so the log's writer never waits while another file is opened. */
  private FileChannel channel(String name) throws IOException {
    OpenFile file = touch(name);
    return file != null && file.channel.isOpen() ? file.channel : open(name);
  }

  private FileChannel open(String name) throws IOException {
    OpenFile file;
    OpenFile dropped;
    synchronized (this) {
      if (closed) {
        throw new IllegalStateException("the folder " + folder + " is closed");
      }
      file = touch(name);
      if (file != null && file.channel.isOpen()) {
        return file.channel;
      }
      file = new OpenFile(folder.resolve(name), access);
      dropped = open.put(name, file);
      if (open.size() > mostOpen) {
        Comparator<Map.Entry<String, OpenFile>> byUse =
            Comparator.comparingLong(each -> each.getValue().usedNanos);
        dropped = open.remove(Collections.min(open.entrySet(), byUse).getKey());
      }
    }
    if (dropped != null) {
      dropped.close();
    }
    return file.channel;
  }

  /** Closes outside the lock, because that is when the disk frees a deleted file's blocks. */
  private void forget(String name) throws IOException {
    OpenFile file;
    synchronized (this) {
      file = open.remove(name);
    }
    if (file != null) {
      file.close();
    }
  }
}
