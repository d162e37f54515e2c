package dev.semel.storage.blocks;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.rows.RowHash;
import dev.semel.storage.blockfile.BlockFile;
import dev.semel.storage.blockfile.BlockFolder;
import dev.semel.storage.blockfile.IndexedFile;
import dev.semel.storage.blockfile.OpenIndex;
import dev.semel.storage.blockfile.ShortHash;
import dev.semel.storage.hot.HotFiles;
import dev.semel.vsr.log.Checkpoint;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Where one group's rows are at one checkpoint. It is immutable, and stored as the group's record.
 *
 * @param generation starts the keys of the group's permanent rows; an install takes a new one
 * @param buckets those that have not expired, latest first
 * @param rowHashes those of its files: one, or two while rows of release 1.0.0 remain
 * @param blockFilter null unless the group is <i>mapped</i>: its buckets have {@link KeyMap}s
 */
record GroupState(
    int generation,
    Checkpoint checkpoint,
    long watermarkSeconds,
    List<Bucket> buckets,
    List<RowHash> rowHashes,
    @Nullable BlockFilter blockFilter,
    HotFiles hot) {

  static GroupState of(
      int generation,
      Checkpoint checkpoint,
      long watermarkSeconds,
      List<Bucket> buckets,
      boolean mapped) {
    List<Bucket> sorted =
        buckets.stream().sorted(Comparator.comparingLong(Bucket::seconds).reversed()).toList();
    List<RowHash> rowHashes = filesOf(sorted).stream().map(BlockFile::rowHash).distinct().toList();
    BlockFilter filter = mapped ? new BlockFilter(sorted, rowHashes) : null;
    return new GroupState(
        generation, checkpoint, watermarkSeconds, sorted, rowHashes, filter, HotFiles.NONE);
  }

  /** A state that is not mapped. Each bucket's files must be in order. */
  static GroupState of(
      int generation, Checkpoint checkpoint, long watermarkSeconds, List<IndexedFile> files) {
    TreeMap<Long, List<IndexedFile>> byBucket = new TreeMap<>();
    for (IndexedFile each : files) {
      byBucket.computeIfAbsent(each.file().bucket(), _ -> new ArrayList<>()).add(each);
    }
    List<Bucket> buckets = new ArrayList<>();
    byBucket.forEach((seconds, own) -> buckets.add(new Bucket(seconds, List.copyOf(own), null)));
    return of(generation, checkpoint, watermarkSeconds, buckets, false);
  }

  /** Reads a stored record, holds its files, and indexes those that are open. */
  static GroupState load(byte[] record, BlockFolder folder) {
    ByteReader in = new ByteReader(record);
    int generation = in.varint32();
    Checkpoint checkpoint = Checkpoint.readFrom(in);
    long watermarkSeconds = in.varint();
    List<BlockFile> files = in.list(BlockFile::readFrom);
    HotFiles hot = HotFiles.readFrom(in);
    folder.hold(files);
    folder.hold(hot.all());
    return of(
            generation,
            checkpoint,
            watermarkSeconds,
            files.stream().map(file -> IndexedFile.open(folder, file)).toList())
        .withHot(hot);
  }

  byte[] toRecord() {
    ByteWriter out = new ByteWriter().varint(generation);
    checkpoint.writeTo(out);
    hot.writeTo(out.varint(watermarkSeconds).list(files(), BlockFile::writeTo));
    return out.toArray();
  }

  static List<BlockFile> filesOf(List<Bucket> buckets) {
    return buckets.stream().flatMap(each -> each.files().stream()).map(IndexedFile::file).toList();
  }

  boolean mapped() {
    return blockFilter != null;
  }

  List<BlockFile> files() {
    return filesOf(buckets);
  }

  List<IndexedFile> indexedFiles() {
    return buckets.stream().flatMap(bucket -> bucket.files().stream()).toList();
  }

  /** A key's hash under each of the {@link #rowHashes}. */
  long[] hashesOf(byte[] key) {
    long[] hashes = new long[rowHashes.size()];
    Arrays.setAll(hashes, i -> ShortHash.of(rowHashes.get(i).of(key)));
    return hashes;
  }

  /** Reads the indexes of the files that these mapped buckets of an earlier state lack. */
  GroupState withMaps(List<Bucket> earlier) {
    return withBuckets(
        bucket ->
            earlier.stream()
                .filter(it -> it.seconds() == bucket.seconds())
                .findAny()
                .map(it -> it.with(bucket.files()))
                .orElseGet(bucket::mapped),
        /* mapped= */ true);
  }

  GroupState withoutMaps() {
    return withBuckets(Bucket::unmapped, /* mapped= */ false);
  }

  private GroupState withBuckets(UnaryOperator<Bucket> change, boolean mapped) {
    List<Bucket> changed = buckets.stream().map(change).toList();
    return of(generation, checkpoint, watermarkSeconds, changed, mapped).withHot(hot);
  }

  GroupState withHot(HotFiles next) {
    return new GroupState(
        generation, checkpoint, watermarkSeconds, buckets, rowHashes, blockFilter, next);
  }

  long openIndexBytes() {
    long bytes = 0;
    for (Bucket bucket : buckets) {
      bytes += bucket.files().getLast().index() instanceof OpenIndex open ? open.heapBytes() : 0;
    }
    return bytes;
  }

  /** What its key maps take, or would take if they were built now. */
  long mapBytes() {
    long bytes = 0;
    for (Bucket bucket : buckets) {
      bytes += bucket.mapBytes();
    }
    return bytes;
  }
}
