package dev.semel.storage.blocks;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.rows.BucketPage;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
import dev.semel.storage.blockfile.FileBytes;
import dev.semel.storage.blockfile.FileIndex;
import dev.semel.storage.blockfile.Frame;
import dev.semel.storage.blockfile.FrameCursor;
import dev.semel.storage.blockfile.IndexedFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Reads one page of {@link Rows#expiringRows}, in the order of the files, so it opens each block
 * once.
 */
final class BucketScan {
  private static final int ROW_OVERHEAD_BYTES = 64;

  private final FileBytes files;
  private final Predicate<byte[]> wanted;
  private final BlockSearch search;
  private final List<Row> rows = new ArrayList<>();
  private long seenBytes;

  BucketScan(FileBytes files, Predicate<byte[]> wanted) {
    this.files = files;
    this.wanted = wanted;
    search = new BlockSearch(files);
  }

  /** A position is a file's place in its bucket, its ID, and an offset. */
  BucketPage read(GroupState state, long firstBucket, byte[] position) {
    ByteReader from = new ByteReader(position.length == 0 ? new byte[3] : position);
    int firstPlace = from.varint32();
    long firstId = from.varint();
    int firstOffset = from.varint32();
    for (Bucket bucket : state.buckets().reversed()) {
      if (bucket.seconds() < firstBucket) {
        continue;
      }
      for (int place = bucket.seconds() == firstBucket ? firstPlace : 0;
          place < bucket.files().size();
          place++) {
        IndexedFile each = bucket.files().get(place);
        // A file that has been repacked since has another ID, and is read from its start.
        for (int offset = each.file().id() == firstId ? firstOffset : 0;
            offset < each.file().length(); ) {
          if (seenBytes >= Rows.PAGE_BYTES / 2) {
            ByteWriter next = new ByteWriter().varint(place).varint(each.file().id());
            return new BucketPage(rows, bucket.seconds(), next.varint(offset).toArray());
          }
          Frame frame = FrameCursor.readOne(files, each.file(), offset);
          if (!frame.isDictionary()) {
            addLiveRows(state, bucket, place, offset);
          }
          offset += frame.length();
        }
      }
    }
    return BucketPage.last(rows);
  }

  private void addLiveRows(GroupState state, Bucket bucket, int place, int offset) {
    Map<byte[], byte[]> values = new TreeMap<>(Arrays::compareUnsigned);
    search
        .open(bucket.files().get(place), offset)
        .forEach(
            (key, value) -> {
              seenBytes += ROW_OVERHEAD_BYTES + key.length + (value == null ? 0 : value.length);
              if (wanted.test(key)) {
                values.compute(key, (_, _) -> value);
              }
            });
    values.forEach(
        (key, value) -> {
          if (!hasLaterChange(state, bucket, place, offset, key)) {
            rows.add(new Row(key, value, bucket.seconds()));
          }
        });
  }

  private boolean hasLaterChange(
      GroupState state, Bucket bucket, int place, int offset, byte[] key) {
    long[] hashes = state.hashesOf(key);
    for (int at = bucket.lastThatMayName(hashes, bucket.files().size());
        at >= place;
        at = bucket.lastThatMayName(hashes, at)) {
      IndexedFile each = bucket.files().get(at);
      long hash = hashes[state.rowHashes().indexOf(each.file().rowHash())];
      for (int later = each.index().lastBefore(hash, each.file().length(), files);
          later > (at == place ? offset : FileIndex.ABSENT);
          later = each.index().lastBefore(hash, later, files)) {
        // Another key may have the same hash.
        if (search.open(each, later).find(key) != null) {
          return true;
        }
      }
    }
    return false;
  }
}
