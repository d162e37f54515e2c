package dev.semel.storage;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** A real folder. Interrupting a thread that is inside it closes the file, and so fails the log. */
public final class FileDisk implements Disk, Closeable {
  /**
   * A new file is filled in writes of this size. Linux caches a file in units as large as the
   * writes that made them, and every later write or sync walks the whole of each unit it touches.
   */
  private static final int FILL_BYTES = 64 << 10;

  /** A new file is synced in pieces, or the log's own syncs would queue behind all of it. */
  private static final int FILL_SYNC_BYTES = 1 << 20;

  private final Path folder;
  private final Map<String, FileChannel> open = new ConcurrentHashMap<>();

  /** Uses this folder, after making it durably if it does not exist. */
  public FileDisk(Path folder) throws IOException {
    this.folder = folder;
    Folders.create(folder);
  }

  @Override
  public List<String> list() throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.map(file -> file.getFileName().toString()).sorted().toList();
    }
  }

  @Override
  public void create(String name, long size) throws IOException {
    FileChannel file = FileChannel.open(folder.resolve(name), CREATE_NEW, READ, WRITE);
    open.put(name, file);
    byte[] zeros = new byte[(int) Math.min(size, FILL_BYTES)];
    for (long offset = 0; offset < size; offset += zeros.length) {
      write(name, offset, zeros, (int) Math.min(zeros.length, size - offset));
      long end = offset + zeros.length;
      if (end % FILL_SYNC_BYTES == 0 || end >= size) {
        file.force(false);
      }
    }
  }

  @Override
  public long size(String name) throws IOException {
    return Files.size(folder.resolve(name));
  }

  @Override
  public byte[] read(String name, long offset, int length) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(length);
    while (buffer.hasRemaining()) {
      if (file(name).read(buffer, offset + buffer.position()) < 0) {
        throw new EOFException(folder.resolve(name) + " ends before " + (offset + length));
      }
    }
    return buffer.array();
  }

  @Override
  public void write(String name, long offset, byte[] bytes, int length) throws IOException {
    ByteBuffer buffer = ByteBuffer.wrap(bytes, 0, length);
    while (buffer.hasRemaining()) {
      file(name).write(buffer, offset + buffer.position());
    }
  }

  @Override
  public void rename(String from, String to) throws IOException {
    forget(from);
    forget(to);
    Files.move(folder.resolve(from), folder.resolve(to), StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void delete(String name) throws IOException {
    forget(name);
    Files.delete(folder.resolve(name));
  }

  @Override
  public long freeBytes() {
    return folder.toFile().getUsableSpace();
  }

  /** On Linux this is fdatasync, which also covers a change of size. */
  @Override
  public void sync(String name, Runnable whenDurable) throws IOException {
    file(name).force(false);
    whenDurable.run();
  }

  @Override
  public void syncFolder(Runnable whenDurable) throws IOException {
    Folders.sync(folder);
    whenDurable.run();
  }

  @Override
  public void close() throws IOException {
    for (String name : open.keySet()) {
      forget(name);
    }
  }

  private FileChannel file(String name) throws IOException {
    FileChannel file = open.get(name);
    if (file == null) {
      file = FileChannel.open(folder.resolve(name), READ, WRITE);
      open.put(name, file);
    }
    return file;
  }

  private void forget(String name) throws IOException {
    FileChannel file = open.remove(name);
    if (file != null) {
      file.close();
    }
  }
}
