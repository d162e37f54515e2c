package dev.semel.storage;

import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Tells damage from other failures when data that was synced is read. A worn disk reports a bad
 * sector as an I/O error, and btrfs and ZFS report a bad checksum in the same way.
 */
public final class SyncedReads {
  /** A read that may be repeated. */
  public interface Read<T> {
    T from(String name) throws IOException;
  }

  /** The kernel and the drive have already retried each attempt, so there is no pause. */
  private static final int ATTEMPTS = 3;

  private SyncedReads() {}

  /** Reads a small file whole, as {@link #read} does. */
  public static byte[] readAll(Path file) throws DamagedDisk, IOException {
    try {
      return read("", file.toString(), _ -> Files.readAllBytes(file));
    } catch (CorruptStore unreadable) {
      throw new DamagedDisk(String.valueOf(unreadable.getMessage()), unreadable);
    }
  }

  /**
   * Java gives an error's number only as text in the machine's language, so the error is known by
   * its type. A failure to open the file, as for want of descriptors or rights, is not damage.
   *
   * @param owner what a message says before the file's name
   * @throws CorruptStore if the file opens, but every attempt to read it fails
   */
  public static <T> T read(String owner, String name, Read<T> read) throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        return read.from(name);
      } catch (FileSystemException | ClosedChannelException | EOFException other) {
        throw other;
      } catch (IOException failure) {
        if (attempt == ATTEMPTS) {
          throw new CorruptStore(
              owner + name + " cannot be read: " + failure.getMessage(), failure);
        }
      }
    }
  }
}
