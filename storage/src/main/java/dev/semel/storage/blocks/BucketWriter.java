package dev.semel.storage.blocks;

import dev.semel.rows.Block;
import dev.semel.rows.GroupChanges;
import dev.semel.storage.blockfile.BlockFile;
import dev.semel.storage.blockfile.BlockFolder;
import dev.semel.storage.blockfile.FileAppender;
import dev.semel.storage.blockfile.IndexedFile;
import dev.semel.storage.blockfile.OpenIndex;
import dev.semel.storage.hot.TransientRow;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Copies one checkpoint's blocks into the files of their buckets. Where a file ends depends only on
 * the order of the blocks, and not on the checkpoints, so all replicas make the same files.
 */
final class BucketWriter {
  /** Where a block that the transient row repeats was put. */
  private record Placed(GroupChanges.Repeat repeat, long fileId, int payloadOffset) {}

  private final BlockFolder folder;
  private final int fileBytes;
  private final boolean mapped;
  private final TreeMap<Long, Growing> buckets = new TreeMap<>();
  private final List<BlockFile> unneeded = new ArrayList<>();
  private final ArrayDeque<GroupChanges.Repeat> unplaced;
  private final List<Placed> placed = new ArrayList<>();
  private boolean createdFiles;

  BucketWriter(
      BlockFolder folder, int fileBytes, GroupState before, List<GroupChanges.Repeat> repeated) {
    this.folder = folder;
    this.fileBytes = fileBytes;
    unplaced = new ArrayDeque<>(repeated);
    mapped = before.mapped();
    before.buckets().forEach(bucket -> buckets.put(bucket.seconds(), new Growing(bucket)));
  }

  /**
   * Returns the buckets that have not expired, once their files are durable.
   *
   * @param sealsAll whether to leave no file open. This replica's later files of these buckets then
   *     differ from the others', which only makes a snapshot longer.
   */
  List<Bucket> write(List<Block> blocks, long watermarkSeconds, boolean sealsAll) {
    var passed = buckets.headMap(watermarkSeconds, true);
    passed.values().forEach(each -> each.files.forEach(file -> unneeded.add(file.file())));
    passed.clear();
    countLaterBuckets();
    for (Block block : blocks) {
      GroupChanges.Repeat repeat =
          !unplaced.isEmpty() && unplaced.element().isOf(block) ? unplaced.remove() : null;
      if (block.bucket() <= watermarkSeconds || block.keyCount() == 0) {
        continue;
      }
      Growing bucket = buckets.computeIfAbsent(block.bucket(), _ -> new Growing(null));
      if (bucket.isEmpty()) {
        // New rows have most likely moved on from the earlier buckets. Sealing their files frees
        // the memory of the indexes, and lets a member that catches up keep them whole.
        buckets.headMap(block.bucket()).values().forEach(Growing::seal);
        countLaterBuckets();
      }
      // An application with many lifetimes has many open files, so the earlier a bucket is, the
      // smaller its index may grow. Earlier buckets do not count, since replicas drop them at
      // different ops.
      bucket.add(block, repeat, 1 + bucket.laterBuckets);
    }
    if (sealsAll) {
      buckets.values().forEach(Growing::seal);
    }
    return buckets.values().stream().map(Growing::finish).toList();
  }

  /** Where the written buckets have those blocks. A file that was repacked has none of them. */
  List<TransientRow.Part> repeatedIn(List<Bucket> written) {
    Map<Long, BlockFile> files = new HashMap<>();
    if (!placed.isEmpty()) {
      GroupState.filesOf(written).forEach(file -> files.put(file.id(), file));
    }
    List<TransientRow.Part> parts = new ArrayList<>();
    for (Placed each : placed) {
      BlockFile file = files.get(each.fileId);
      if (file != null) {
        int length = each.repeat.block().payloadLength();
        parts.add(new TransientRow.Part(each.repeat.offset(), length, file, each.payloadOffset));
      }
    }
    return parts;
  }

  /** If so, the caller must sync their names. */
  boolean createdFiles() {
    return createdFiles;
  }

  /** The files that the group no longer needs. */
  List<BlockFile> unneeded() {
    return unneeded;
  }

  private void countLaterBuckets() {
    int later = 0;
    for (Growing bucket : buckets.descendingMap().values()) {
      bucket.laterBuckets = later++;
    }
  }

  private final class Growing {
    private final @Nullable Bucket before;

    /** Without the file that the appender has. */
    private final List<IndexedFile> files = new ArrayList<>();

    private @Nullable FileAppender appender;
    private int laterBuckets;

    Growing(@Nullable Bucket before) {
      this.before = before;
      if (before != null) {
        files.addAll(before.files());
      }
    }

    boolean isEmpty() {
      return files.isEmpty() && appender == null;
    }

    void add(Block block, GroupChanges.@Nullable Repeat repeat, int share) {
      FileAppender open = append(block);
      if (repeat != null) {
        placed.add(new Placed(repeat, open.fileId(), open.lastPayloadOffset(block)));
      }
      if (!open.isFull(fileBytes, share)) {
        return;
      }
      IndexedFile full = open.finish();
      Repacker repacker = new Repacker(folder, full);
      if (!repacker.isWorthwhile()) {
        seal();
        return;
      }
      appender = null;
      unneeded.add(full.file());
      // A file stays open only while it has room for as much again, so repacking is never constant.
      repacker.copyTo(
          live -> {
            if (append(live).isFull(fileBytes / 2, 2 * share)) {
              seal();
            }
          });
    }

    private FileAppender append(Block block) {
      FileAppender open = resume();
      if (open == null || !open.rowHash().equals(block.rowHash())) {
        seal();
        BlockFile file = folder.create(block.bucket(), block.rowHash());
        createdFiles = true;
        open = new FileAppender(folder, file, new OpenIndex());
        appender = open;
      }
      open.add(block);
      return open;
    }

    void seal() {
      FileAppender open = resume();
      if (open != null) {
        files.add(open.seal());
        appender = null;
      }
    }

    Bucket finish() {
      if (appender != null) {
        files.add(appender.finish());
      }
      if (before != null) {
        return before.with(List.copyOf(files));
      }
      Bucket bucket = new Bucket(files.getFirst().file().bucket(), List.copyOf(files), null);
      return mapped ? bucket.mapped() : bucket;
    }

    /** The appender of the bucket's open file, or null if it has none. */
    private @Nullable FileAppender resume() {
      if (appender == null
          && !files.isEmpty()
          && files.getLast().index() instanceof OpenIndex index) {
        appender = new FileAppender(folder, files.removeLast().file(), index);
      }
      return appender;
    }
  }
}
