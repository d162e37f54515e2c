package dev.semel.storage.blocks;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.rows.BucketPage;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
import dev.semel.storage.blockfile.BlockFile;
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
import org.jspecify.annotations.Nullable;

/**
 * Reads one page of {@link Rows#expiringRows}, in the order of the files, so it opens each block
 * once.
 */
final class BucketScan {
  private static final int ROW_OVERHEAD_BYTES = 64;

  private record Mark(int place, long id, int offset) {
    static Mark readFrom(ByteReader in) {
      return new Mark(in.varint32(), in.varint(), in.varint32());
    }

    ByteWriter writeTo(ByteWriter out) {
      return out.varint(place).varint(id).varint(offset);
    }
  }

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

  /**
   * A position has the next block, and where its bucket ended when it was entered. Each is a file's
   * place in the bucket, its ID, and an offset. So a reader never chases what is being appended.
   */
  BucketPage read(GroupState state, long firstBucket, byte[] position) {
    for (Bucket bucket : state.buckets()) {
      if (bucket.seconds() <= firstBucket) {
        byte[] next =
            read(
                state,
                bucket,
                bucket.seconds() == firstBucket && position.length > 0 ? position : new byte[6]);
        if (next != null) {
          return new BucketPage(rows, bucket.seconds(), next);
        }
      }
    }
    return BucketPage.last(rows);
  }

  /** Returns the position at which the page was full, or null at the bucket's end. */
  private byte @Nullable [] read(GroupState state, Bucket bucket, byte[] position) {
    ByteReader in = new ByteReader(position);
    Mark from = Mark.readFrom(in);
    Mark end = Mark.readFrom(in);
    // A file that has been repacked since has another ID, and its offsets mean nothing any more.
    if (end.offset == 0
        || end.place >= bucket.files().size()
        || bucket.files().get(end.place).file().id() != end.id) {
      BlockFile last = bucket.files().getLast().file();
      end = new Mark(bucket.files().size() - 1, last.id(), last.length());
    }
    for (int place = from.place; place <= end.place; place++) {
      BlockFile file = bucket.files().get(place).file();
      int length = place == end.place ? end.offset : file.length();
      for (int offset = file.id() == from.id ? from.offset : 0; offset < length; ) {
        if (seenBytes >= Rows.PAGE_BYTES / 2) {
          return end.writeTo(new Mark(place, file.id(), offset).writeTo(new ByteWriter()))
              .toArray();
        }
        Frame frame = FrameCursor.readOne(files, file, offset);
        if (!frame.isDictionary()) {
          addLiveRows(state, bucket, place, offset);
        }
        offset += frame.length();
      }
    }
    return null;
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
