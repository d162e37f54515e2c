package dev.semel.storage.blocks;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.rows.BlockReader;
import dev.semel.rows.KeyPage;
import dev.semel.rows.Row;
import dev.semel.rows.RowHash;
import dev.semel.rows.Rows;
import dev.semel.storage.blockfile.FileBytes;
import dev.semel.storage.blockfile.FileIndex;
import dev.semel.storage.blockfile.Frame;
import dev.semel.storage.blockfile.FrameCursor;
import dev.semel.storage.blockfile.IndexedFile;
import dev.semel.storage.blockfile.ShortHash;
import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Reads rows out of a store's files. Thread-safe. */
final class BlockSearch {
  /**
   * The block that a thread opened last, since rows that were written together are often read
   * together. A reader for each group would have left the processor's cache by its next use.
   */
  private static final class OpenBlock {
    final BlockReader reader = new BlockReader();
    final byte[] spare = new byte[FrameCursor.SINGLE_BYTES];

    /** Stands for the block's file, or is null while no block is open, or one is being decoded. */
    @Nullable FileIndex index;

    int offset;
    @Nullable Frame frame;
  }

  private static final ThreadLocal<OpenBlock> OPEN = ThreadLocal.withInitial(OpenBlock::new);

  private final FileBytes files;

  BlockSearch(FileBytes files) {
    this.files = files;
  }

  /** A key has a value in at most one bucket, so the order of the buckets affects only speed. */
  @SuppressWarnings("ReferenceEquality")
  @Nullable Row find(GroupState state, byte[] key) {
    List<RowHash> rowHashes = state.rowHashes();
    long[] hashes = state.hashesOf(key);
    for (Bucket bucket : state.buckets()) {
      byte[] value = lastChange(bucket, key, rowHashes, hashes);
      if (value != null && value != BlockReader.TOMBSTONE) {
        return new Row(key, value, bucket.seconds());
      }
    }
    return null;
  }

  private byte @Nullable [] lastChange(
      Bucket bucket, byte[] key, List<RowHash> rowHashes, long[] hashes) {
    for (int position = bucket.lastThatMayName(hashes, bucket.files().size());
        position >= 0;
        position = bucket.lastThatMayName(hashes, position)) {
      IndexedFile each = bucket.files().get(position);
      long hash = hashes[rowHashes.indexOf(each.file().rowHash())];
      // Another key may have the same hash, so the search goes on until a block names this key.
      FileIndex index = each.index();
      for (int offset = index.lastBefore(hash, each.file().length(), files);
          offset != FileIndex.ABSENT;
          offset = index.lastBefore(hash, offset, files)) {
        byte[] value = find(each, offset, key, hash);
        if (value != null) {
          return value;
        }
      }
    }
    return null;
  }

  /**
   * See {@link dev.semel.rows.Rows#expiringKeys}. A cursor is a bucket, a file's position and ID,
   * and an offset.
   */
  KeyPage keysOf(
      GroupState state, byte[] family, long throughSeconds, byte @Nullable [] cursor, int limit) {
    ByteReader from = new ByteReader(cursor == null ? new byte[4] : cursor);
    long firstBucket = from.varint();
    int firstPosition = from.varint32();
    long firstId = from.varint();
    int firstOffset = from.varint32();
    List<byte[]> keys = new ArrayList<>();
    long keyBytes = 0;
    for (Bucket bucket : state.buckets().reversed()) {
      if (bucket.seconds() < firstBucket || bucket.seconds() > throughSeconds) {
        continue;
      }
      boolean resumed = bucket.seconds() == firstBucket;
      for (int at = resumed ? firstPosition : 0; at < bucket.files().size(); at++) {
        IndexedFile each = bucket.files().get(at);
        // A file that has been repacked since has another ID, and is read from its start.
        int start = resumed && each.file().id() == firstId ? firstOffset : 0;
        for (int offset : blocksOf(each, family, start)) {
          if (!keys.isEmpty() && (keys.size() >= limit || keyBytes >= Rows.PAGE_BYTES)) {
            ByteWriter next = new ByteWriter().varint(bucket.seconds()).varint(at);
            return new KeyPage(keys, next.varint(each.file().id()).varint(offset).toArray());
          }
          int before = keys.size();
          open(each, offset).forEach((key, value) -> addIfOf(family, key, value, keys));
          keyBytes += keys.subList(before, keys.size()).stream().mapToLong(key -> key.length).sum();
        }
      }
    }
    return new KeyPage(keys, null);
  }

  /** Gives every row of a bucket, in key order. It keeps them all in memory meanwhile. */
  void forEachRow(Bucket bucket, BiConsumer<byte[], byte[]> action) {
    TreeMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
    for (IndexedFile each : bucket.files()) {
      for (FrameCursor frames = new FrameCursor(files, each.file()); frames.hasNext(); ) {
        int offset = frames.offset();
        if (!frames.next().isDictionary()) {
          open(each, offset).forEach((key, value) -> rows.compute(key, (_, _) -> value));
        }
      }
    }
    rows.forEach(action);
  }

  private static void addIfOf(byte[] family, byte[] key, byte @Nullable [] value, List<byte[]> to) {
    if (value != null
        && Arrays.equals(key, 0, Math.min(key.length, family.length), family, 0, family.length)) {
      to.add(key);
    }
  }

  static int[] blocksOf(IndexedFile each, byte[] family, int fromOffset) {
    long hash = ShortHash.of(each.file().rowHash().of(family));
    IntSortedSet offsets = new IntAVLTreeSet();
    each.index()
        .forEachBetween(
            ShortHash.leastOfFamily(hash), ShortHash.greatestOfFamily(hash), offsets::add);
    return offsets.subSet(fromOffset, each.file().length()).toIntArray();
  }

  /** A frame lists its changes' hashes in order, so those after the key's last stay coded. */
  private byte @Nullable [] find(IndexedFile each, int offset, byte[] key, long hash) {
    OpenBlock open = openBlock(each, offset);
    open.index = null;
    byte[] value = open.reader.find(key, Objects.requireNonNull(open.frame).changesThrough(hash));
    open.index = each.index();
    return value;
  }

  /** The reader is the calling thread's, and is valid until that thread opens another block. */
  BlockReader open(IndexedFile each, int offset) {
    OpenBlock open = openBlock(each, offset);
    open.index = null;
    open.reader.decodeAll();
    open.index = each.index();
    return open.reader;
  }

  private OpenBlock openBlock(IndexedFile each, int offset) {
    OpenBlock open = OPEN.get();
    if (each.index().equals(open.index) && open.offset == offset) {
      return open;
    }
    open.index = null;
    byte[] dictionary = each.dictionaryOf(offset, files);
    Frame frame = FrameCursor.readOne(files, each.file(), offset, open.spare);
    open.reader.openLazily(dictionary, frame.array(), frame.payloadOffset(), frame.payloadLength());
    open.offset = offset;
    open.frame = frame;
    return open;
  }
}
