package dev.semel.server.data;

import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.semel.base.ByteReader;
import dev.semel.host.disk.DiskOrigin;
import dev.semel.host.disk.DurablePosition;
import dev.semel.storage.ChecksummedFile;
import dev.semel.storage.DamagedDisk;
import dev.semel.storage.Folders;
import dev.semel.storage.SyncedReads;
import dev.semel.storage.rocks.StoreFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Tells a data folder from a copy of it. The fingerprint is the file {@code stamp} beside the log,
 * which holds its own inode number and time of birth, which no copy of it shares. A rename, a
 * remount or a change of owner alters neither. The node keeps replacing the file with a new one, so
 * that old contents do not fit even if they are written over it in place.
 */
public final class FolderFingerprint {
  private static final String NAME = "stamp";
  private static final int FORMAT = 1;
  private static final DiskOrigin COPY = new DiskOrigin(true, DurablePosition.NONE);

  /** {@code birthNanos} is 0 on a file system that does not record births. */
  private record FileId(long inode, long birthNanos) {
    static FileId of(Path file) throws IOException {
      Map<String, Object> found = Files.readAttributes(file, "unix:ino,creationTime");
      if (found.get("ino") instanceof Long inode
          && found.get("creationTime") instanceof FileTime birth) {
        return new FileId(inode, birth.to(TimeUnit.NANOSECONDS));
      }
      throw new IOException("the file system does not tell the inode number of " + file);
    }

    boolean isStill(FileId now) {
      return inode == now.inode && (birthNanos == 0 || birthNanos == now.birthNanos);
    }
  }

  private FolderFingerprint() {}

  /**
   * Reads the fingerprint in a log's folder. A log that lacks it counts as a copy, unless release
   * 1.0.0, which wrote none, was the last to run on it.
   */
  public static DiskOrigin read(Path logFolder) throws IOException {
    Path file = logFolder.resolve(NAME);
    if (!Files.exists(file)) {
      return holdsLog(logFolder)
              && !StoreFolder.isOfFirstRelease(logFolder.resolveSibling(DataFolder.STORE))
          ? COPY
          : DiskOrigin.UNKNOWN;
    }
    FileId now = FileId.of(file);
    try {
      return ChecksummedFile.unwrap(
          file.toString(), SyncedReads.readAll(file), FORMAT, in -> compare(in, now));
    } catch (DamagedDisk unreadable) {
      // An operator empties the file to mark a copy that keeps its inodes, such as a volume's
      // snapshot. One that is damaged could have said the same.
      return COPY;
    }
  }

  /**
   * Gives a blank folder, or one of release 1.0.0, its first fingerprint, durably. It must come
   * before the log is made and the store is converted, or a crash would leave a seeming copy.
   */
  public static void begin(Path logFolder) throws IOException {
    if (!Files.exists(logFolder.resolve(NAME)) && !read(logFolder).copied()) {
      Folders.create(logFolder);
      renew(logFolder, DurablePosition.NONE);
      Folders.sync(logFolder);
    }
  }

  /**
   * Replaces the fingerprint atomically. A crash may bring back the one before, which is as valid.
   */
  public static void renew(Path logFolder, DurablePosition reached) throws IOException {
    Path next = logFolder.resolve(NAME + ".next");
    Files.deleteIfExists(next);
    Files.createFile(next);
    // On a file system that records no time of birth, Java reports the modification time instead,
    // so that is set to zero.
    Files.setLastModifiedTime(next, FileTime.fromMillis(0));
    FileId id = FileId.of(next);
    byte[] contents =
        ChecksummedFile.wrap(
            FORMAT, out -> reached.writeTo(out.int64(id.inode()).int64(id.birthNanos())));
    Files.write(next, contents, WRITE, SYNC);
    Files.move(next, logFolder.resolve(NAME), StandardCopyOption.ATOMIC_MOVE);
  }

  private static DiskOrigin compare(ByteReader in, FileId now) {
    FileId written = new FileId(in.int64(), in.int64());
    return new DiskOrigin(!written.isStill(now), DurablePosition.readFrom(in));
  }

  private static boolean holdsLog(Path logFolder) throws IOException {
    try (Stream<Path> files = Files.exists(logFolder) ? Files.list(logFolder) : Stream.empty()) {
      return files.anyMatch(file -> !file.getFileName().toString().startsWith(NAME));
    }
  }
}
