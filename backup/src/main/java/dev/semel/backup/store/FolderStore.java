package dev.semel.backup.store;

import dev.semel.storage.Folders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Objects as files. Each is written under a temporary name and then linked to its own, which fails
 * if that is taken, on NFS too.
 */
public final class FolderStore implements ObjectStore {
  private static final String TEMPORARY = ".incoming-";

  /**
   * An older temporary file is taken for a dead writer's. If not, its write fails and is repeated.
   */
  private static final Duration LONGEST_WRITE = Duration.ofSeconds(20);

  /** The folder of the empty folders whose inodes make the {@link #lastingSign}. */
  private static final String SIGN = ".sign";

  private static final int SIGN_INODES = 16;

  private final Path root;

  /** Whether the root has held an object of its own. It is then never made again. */
  private volatile boolean founded;

  public FolderStore(Path root) {
    this.root = root;
  }

  @Override
  public boolean putIfAbsent(String name, byte[] contents) throws IOException {
    Path file = root.resolve(name);
    Path folder = file.resolveSibling("");
    if (founded && !Files.isDirectory(folder) && list("").isEmpty()) {
      throw new IOException("the folder " + root + " is gone or empty; is it still mounted?");
    }
    Folders.create(folder);
    Path temporary = folder.resolve(TEMPORARY + UUID.randomUUID());
    boolean stored = true;
    try {
      Files.write(temporary, contents, StandardOpenOption.CREATE_NEW);
      Folders.sync(temporary);
      Files.createLink(file, temporary);
    } catch (FileAlreadyExistsException taken) {
      stored = false;
    } finally {
      Files.deleteIfExists(temporary);
    }
    // A name that is taken may be that of an earlier attempt, which failed before this sync.
    Folders.sync(folder);
    return stored;
  }

  @Override
  public byte @Nullable [] get(String name) throws IOException {
    try {
      byte[] contents = Files.readAllBytes(root.resolve(name));
      if (!name.contains("/")) {
        founded = true;
      }
      return contents;
    } catch (NoSuchFileException absent) {
      return null;
    }
  }

  @Override
  public boolean has(String name) throws IOException {
    try {
      return Files.size(root.resolve(name)) >= 0;
    } catch (NoSuchFileException absent) {
      return false;
    }
  }

  @Override
  public List<String> list(String folder) throws IOException {
    try (Stream<Path> files = Files.list(root.resolve(folder))) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> !name.startsWith("."))
          .sorted()
          .toList();
    } catch (NoSuchFileException absent) {
      return List.of();
    } catch (UncheckedIOException failure) {
      throw failure.getCause();
    }
  }

  /** No tool can give a copy the original's time of change, while inode numbers are reused. */
  @Override
  public String origin(String name) throws IOException {
    return "made " + Files.getAttribute(root.resolve(name), "unix:ctime");
  }

  @Override
  public String lastingSign(String name) throws IOException {
    List<Object> inodes = new ArrayList<>();
    for (String each : list(SIGN)) {
      Path folder = root.resolve(SIGN).resolve(each);
      inodes.add(new TreeMap<>(Files.readAttributes(folder, "unix:ino,creationTime")));
    }
    return inodes.isEmpty() ? origin(name) : inodes.toString();
  }

  /**
   * A copy often gets one inode's number again, and NFS may show no time of birth. So this keeps a
   * random quarter of some new folders, whose numbers have gaps that a copy closes. Unlike files,
   * they cannot be copied as hard links.
   */
  @Override
  public void makeLastingSign() throws IOException {
    if (!list(SIGN).isEmpty()) {
      return;
    }
    String draft = TEMPORARY + UUID.randomUUID();
    Path folder = Files.createDirectory(root.resolve(draft));
    try {
      for (int made = 0; made < 4 * SIGN_INODES; made++) {
        Files.createDirectory(folder.resolve(UUID.randomUUID().toString()));
      }
      for (String each : list(draft).stream().skip(SIGN_INODES).toList()) {
        Files.delete(folder.resolve(each));
      }
      Folders.sync(folder);
      Files.move(folder, root.resolve(SIGN), StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException failure) {
      Folders.delete(folder);
      if (list(SIGN).isEmpty()) { // Otherwise another node was first.
        throw failure;
      }
    }
    Folders.sync(root);
  }

  /**
   * Also deletes the folder's unfinished writes, which may hold the same data. It does so with no
   * names too, since one may have been too young when the last object went, or have had none beside
   * it.
   */
  @Override
  public void deleteAll(String folder, List<String> names) throws IOException {
    ObjectStore.super.deleteAll(folder, names);
    Path path = root.resolve(folder);
    try (DirectoryStream<Path> unfinished = Files.newDirectoryStream(path, TEMPORARY + "*")) {
      for (Path file : unfinished) {
        if (Files.getLastModifiedTime(file)
            .toInstant()
            .isBefore(nowIn(path).minus(LONGEST_WRITE))) {
          delete(root.relativize(file).toString());
        }
      }
    } catch (NoSuchFileException gone) {
      // The folder went with its last object, or a write has just ended.
    }
  }

  /** The time by the clock that dates a folder's files, which on NFS is the server's. */
  private static Instant nowIn(Path folder) throws IOException {
    Files.delete(Files.createFile(folder.resolve(TEMPORARY + UUID.randomUUID())));
    return Files.getLastModifiedTime(folder).toInstant();
  }

  @Override
  public void delete(String name) throws IOException {
    Path file = root.resolve(name);
    Files.deleteIfExists(file);
    try {
      Files.deleteIfExists(file.resolveSibling(""));
    } catch (DirectoryNotEmptyException inUse) {
      // A folder goes with its last object.
    }
  }
}
