package dev.semel.storage.rocks;

import dev.semel.rows.Block;
import dev.semel.rows.BlockCompressor;
import dev.semel.rows.BlockWriter;
import dev.semel.rows.Change;
import dev.semel.rows.GroupChanges;
import dev.semel.rows.Row;
import dev.semel.rows.RowHash;
import dev.semel.storage.DamagedDisk;
import dev.semel.storage.StateStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies every row of an {@link OldStore} into an empty store. It changes no row of the old one.
 */
final class Migration {
  private static final Logger LOG = LoggerFactory.getLogger(Migration.class);

  private static final int MOST_THREADS = 4;

  /** How many bytes of rows a thread gathers for one write. */
  private static final int WRITE_BYTES = 2 << 20;

  /** The new store is smaller than the old one, unless its rows are tiny. This leaves a margin. */
  private static final double SPACE_FACTOR = 1.5;

  private static final long MB = 1_000_000;

  private Migration() {}

  /** Throws if the disk cannot hold the new store beside the old one. */
  static void checkSpace(Path folder, long freeBytes) throws IOException {
    long bytes = 0;
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        bytes += Files.size(file);
      }
    }
    long needed = (long) (bytes * SPACE_FACTOR);
    if (freeBytes < needed) {
      throw new IOException(
          ("upgrading the state store in %s needs %d MB of free disk space, and there are %d MB;"
                  + " the data is as it was, so make room and start the node again")
              .formatted(folder, Math.ceilDiv(needed, MB), freeBytes / MB));
    }
    LOG.info("upgrading the state store: {} MB to copy", Math.ceilDiv(bytes, MB));
  }

  /** Leaves the rows durable in the target. */
  static void copy(Path folder, OldStore.Manifest manifest, StateStore target)
      throws DamagedDisk, IOException, RocksDBException {
    if (manifest.flush() == 0) {
      return;
    }
    int threads = Math.min(MOST_THREADS, Runtime.getRuntime().availableProcessors());
    AtomicInteger done = new AtomicInteger();
    int groups = manifest.groups().size();
    try (OldStore old = new OldStore(folder);
        ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      old.finishFlush(folder, manifest.flush());
      List<CompletableFuture<Void>> copies = new ArrayList<>();
      for (OldStore.Group group : manifest.groups()) {
        Runnable copy =
            () -> {
              copyGroup(old, group, target);
              LOG.info(
                  "upgrading the state store: {} of {} groups", done.incrementAndGet(), groups);
            };
        copies.add(CompletableFuture.runAsync(copy, pool));
      }
      copies.forEach(CompletableFuture::join);
    } catch (CompletionException failure) {
      throw failure.getCause() instanceof RuntimeException cause ? cause : failure;
    }
    target.flush();
  }

  private static void copyGroup(OldStore old, OldStore.Group group, StateStore target) {
    BlockCompressor compressor = BlockCompressor.PLAIN;
    try {
      GroupCopy copy = new GroupCopy(group, target, compressor);
      for (long bucket : group.buckets().stream().sorted().toList()) {
        old.forEachRow(group, bucket, (key, value) -> copy.add(bucket, key, value));
        copy.sealBlock(bucket);
      }
      copy.write();
    } catch (RocksDBException failure) {
      throw RocksFailures.translate(failure);
    }
  }

  /** The rows of one group that have been read and not yet written. */
  private static final class GroupCopy {
    private final OldStore.Group group;
    private final StateStore target;
    private final BlockCompressor compressor;
    private final BlockWriter block = new BlockWriter(RowHash.UNKEYED);
    private List<Change> permanent = new ArrayList<>();
    private List<Block> blocks = new ArrayList<>();
    private long bytes;

    GroupCopy(OldStore.Group group, StateStore target, BlockCompressor compressor) {
      this.group = group;
      this.target = target;
      this.compressor = compressor;
    }

    void add(long bucket, byte[] key, byte[] value) {
      if (bucket == Row.PERMANENT) {
        permanent.add(new Change(key, value, bucket));
      } else {
        block.add(key, value);
        if (block.plain().size() >= BlockWriter.FULL_BYTES) {
          sealBlock(bucket);
        }
      }
      bytes += key.length + value.length;
      if (bytes >= WRITE_BYTES) {
        write();
      }
    }

    void sealBlock(long bucket) {
      if (block.plain().size() > 0) {
        blocks.add(block.seal(group.checkpoint().op(), bucket, compressor));
      }
    }

    void write() {
      GroupChanges changes = new GroupChanges(permanent, blocks, group.watermarkSeconds());
      target.write(group.number(), group.checkpoint(), changes);
      permanent = new ArrayList<>();
      blocks = new ArrayList<>();
      bytes = 0;
    }
  }
}
