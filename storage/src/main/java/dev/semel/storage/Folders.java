package dev.semel.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Changes files and folders durably. A new name is durable only once the folder that holds it has
 * been synced.
 */
public final class Folders {
  private static final Logger LOG = LoggerFactory.getLogger(Folders.class);
  private static final int OTHERS_MAY_ENTER = 0b1;
  private static final int STICKY = 1 << 9;

  private Folders() {}

  /**
   * Gives a folder the mode 0700 if every user may enter it. A sticky folder, such as {@code /tmp},
   * is shared on purpose and stays as it is.
   */
  public static void makePrivate(Path folder) {
    try {
      int mode = (int) Files.getAttribute(folder, "unix:mode");
      if ((mode & (OTHERS_MAY_ENTER | STICKY)) == OTHERS_MAY_ENTER) {
        Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx------"));
      }
    } catch (IOException e) {
      LOG.warn(
          "other users can enter {}; have its owner run chmod o-rwx on it: {}",
          folder,
          e.toString());
    }
  }

  /** Makes a folder and any missing parents, durably. */
  public static void create(Path folder) throws IOException {
    Path parent = folder.toAbsolutePath().getParent();
    if (parent != null && !Files.isDirectory(folder)) {
      create(parent);
      Files.createDirectories(folder);
      sync(parent);
    }
  }

  /** Replaces a small file, or makes it, atomically and durably. */
  public static void replace(Path file, byte[] contents) throws IOException {
    Path next = file.resolveSibling(file.getFileName() + ".next");
    Files.write(next, contents, CREATE, WRITE, TRUNCATE_EXISTING, SYNC);
    Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
    sync(file.toAbsolutePath().resolveSibling(""));
  }

  /** Deletes a folder and all that is in it, but not durably. */
  public static void delete(Path folder) throws IOException {
    try (Stream<Path> tree = Files.walk(folder)) {
      for (Path path : tree.sorted(Comparator.reverseOrder()).toList()) {
        Files.deleteIfExists(path);
      }
    }
  }

  /** Syncs a file, or a folder and all that is in it. It follows symbolic links. */
  public static void syncTree(Path top) throws IOException {
    try (Stream<Path> tree = Files.walk(top, FileVisitOption.FOLLOW_LINKS)) {
      for (Path path : tree.toList()) {
        sync(path);
      }
    }
  }

  public static void sync(Path folder) throws IOException {
    try (FileChannel channel = FileChannel.open(folder, READ)) {
      channel.force(true);
    }
  }
}
