package dev.semel.lab.chaos;

import dev.semel.server.data.FolderFingerprint;
import dev.semel.storage.Folders;
import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;

/** The ways in which a node can come back with a bad disk. */
enum DiskCorruption {
  EMPTIED("emptied"),
  /** A snapshot of its volume, made while it ran. Only its peers can tell that it is old. */
  SAME_BOOT("rolled back to earlier in its last run"),
  /** Such a snapshot, made before it was last started. */
  EARLIER_BOOT("rolled back to before its last run"),
  LOG_ROT("given flipped bits in its log"),
  STORE_ROT("given flipped bits in its store"),
  /** A copy made file by file, which the node can recognise by itself. */
  COPIED("put back from a copy of its files");

  private static final int BLOCK_BYTES = 4096;

  private final String done;

  DiskCorruption(String done) {
    this.done = done;
  }

  /** Kills a running node and corrupts its disk. */
  void applyTo(ScenarioContext context, int node) throws Exception {
    Path data = context.nodes.data(node);
    Path copy = data.resolveSibling(data.getFileName() + ".copy");
    if (this == SAME_BOOT || this == EARLIER_BOOT || this == COPIED) {
      context.nodes.pause(node);
      copy(data, copy);
      runOn(context, node);
    }
    if (this == STORE_ROT) {
      ScenarioContext.until(
          "node " + node + " has a checkpoint", () -> !files(data, ".sst").isEmpty());
    }
    context.nodes.kill(node);
    context.trial.mark("node " + node + " is killed and " + done);
    switch (this) {
      case EMPTIED -> Folders.delete(data);
      case SAME_BOOT, EARLIER_BOOT, COPIED -> {
        Folders.delete(data);
        Files.move(copy, data);
      }
      case LOG_ROT -> flipBits(files(data, ".segment"), context.random);
      case STORE_ROT -> flipBits(files(data, ".sst"), context.random);
    }
  }

  /** Has the node acknowledge entries that its copy lacks. */
  private void runOn(ScenarioContext context, int node) throws Exception {
    if (this == EARLIER_BOOT) {
      context.nodes.kill(node);
      context.nodes.start(node);
    } else {
      context.nodes.resume(node);
    }
    context.await(
        "node " + node + " is back",
        clusterStatus -> BadDisk.isCaughtUpMember(clusterStatus, node));
    context.hold(3);
  }

  /** One bit in each block, since most of a recycled segment holds nothing that counts. */
  private static void flipBits(List<Path> files, Random seeds) throws IOException {
    // One draw, however long the files are, so that a replay draws the same faults afterwards.
    Random random = new Random(seeds.nextLong());
    for (Path file : files) {
      try (FileChannel channel =
              FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE);
          Arena arena = Arena.ofConfined()) {
        MemorySegment bytes = channel.map(FileChannel.MapMode.READ_WRITE, 0, channel.size(), arena);
        for (long block = 0; block < bytes.byteSize(); block += BLOCK_BYTES) {
          long at = block + random.nextLong(Math.min(BLOCK_BYTES, bytes.byteSize() - block));
          byte flipped = (byte) (bytes.get(ValueLayout.JAVA_BYTE, at) ^ 1 << random.nextInt(8));
          bytes.set(ValueLayout.JAVA_BYTE, at, flipped);
        }
      }
    }
  }

  private static List<Path> files(Path data, String suffix) throws IOException {
    return tree(data.resolve("current")).stream()
        .filter(file -> file.toString().endsWith(suffix))
        .toList();
  }

  /**
   * A snapshot of a volume keeps the inode of the fingerprint file {@code stamp}, by which a node
   * recognises a copy. A hard link does so too, and keeps the old contents, because the node
   * replaces that file by a rename.
   */
  private void copy(Path from, Path to) throws IOException {
    for (Path path : tree(from)) {
      Path target = to.resolve(from.relativize(path));
      if (this != COPIED && path.endsWith("stamp")) {
        Files.createLink(target, path);
      } else {
        Files.copy(path, target);
      }
    }
    if (FolderFingerprint.read(to.resolve("current/log")).copied() != (this == COPIED)) {
      throw new IOException("the fingerprint in " + to + " does not fit a disk that is " + done);
    }
  }

  /** Parents first. A file that a running node removes meanwhile is left out. */
  private static List<Path> tree(Path root) {
    List<Path> paths = new ArrayList<>(List.of(root));
    for (File child : Objects.requireNonNullElse(root.toFile().listFiles(), new File[0])) {
      paths.addAll(tree(child.toPath()));
    }
    return paths;
  }
}
