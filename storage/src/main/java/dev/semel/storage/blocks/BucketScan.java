package dev.semel.storage.blocks;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.rows.BlockReader;
import dev.semel.rows.BucketPage;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
import dev.semel.storage.blockfile.BlockFile;
import dev.semel.storage.blockfile.FileBytes;
import dev.semel.storage.blockfile.FileIndex;
import dev.semel.storage.blockfile.Frame;
import dev.semel.storage.blockfile.FrameCursor;
import dev.semel.storage.blockfile.IndexedFile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads one page of {@link Rows#expiringRows}, in the order of the files. Most versions in them are
 * old, and its work is mostly to find out which.
 */
final class BucketScan {
  private static final int ROW_OVERHEAD_BYTES = 64;

  /** Bounds a page's work where few rows are wanted. */
  private static final int MOST_SEEN_BYTES = 2 * Rows.PAGE_BYTES;

  private record Mark(int place, long id, int offset) {
    static Mark readFrom(ByteReader in) {
      return new Mark(in.varint32(), in.varint(), in.varint32());
    }

    ByteWriter writeTo(ByteWriter out) {
      return out.varint(place).varint(id).varint(offset);
    }
  }

  /** A block: its file's place in the bucket, and its offset there. */
  private record Place(int file, int offset) implements Comparable<Place> {
    @Override
    public int compareTo(Place other) {
      return file == other.file ? offset - other.offset : file - other.file;
    }
  }

  private record Version(Row row, Place place) {}

  /** Each key's last value in the blocks that this page has read of one bucket. */
  private final Map<ByteBuffer, Version> versions = new LinkedHashMap<>();

  private final FileBytes files;
  private final Predicate<byte[]> wanted;
  private final BlockSearch search;
  private final List<Row> rows = new ArrayList<>();
  private long seenBytes;
  private long keptBytes;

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
                bucket,
                bucket.seconds() == firstBucket && position.length > 0 ? position : new byte[6]);
        addLiveRows(state, bucket);
        if (next != null) {
          return new BucketPage(rows, bucket.seconds(), next);
        }
      }
    }
    return BucketPage.last(rows);
  }

  /** Returns the position at which the page was full, or null at the bucket's end. */
  private byte @Nullable [] read(Bucket bucket, byte[] position) {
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
        if (keptBytes >= Rows.PAGE_BYTES / 2 || seenBytes >= MOST_SEEN_BYTES) {
          return end.writeTo(new Mark(place, file.id(), offset).writeTo(new ByteWriter()))
              .toArray();
        }
        Frame frame = FrameCursor.readOne(files, file, offset);
        if (!frame.isDictionary()) {
          byte[] dictionary = bucket.files().get(place).dictionaryOf(offset, files);
          collect(
              BlockReader.ofThread()
                  .open(dictionary, frame.array(), frame.payloadOffset(), frame.payloadLength()),
              bucket,
              new Place(place, offset));
        }
        offset += frame.length();
      }
    }
    return null;
  }

  private void collect(BlockReader block, Bucket bucket, Place at) {
    block.forEach(
        (key, value) -> {
          Version version =
              value == null ? null : new Version(new Row(key, value, bucket.seconds()), at);
          seenBytes += version == null ? ROW_OVERHEAD_BYTES + key.length : bytesOf(version);
          if (wanted.test(key)) {
            ByteBuffer name = ByteBuffer.wrap(key);
            Version older = version == null ? versions.remove(name) : versions.put(name, version);
            keptBytes += bytesOf(version) - bytesOf(older);
          }
        });
  }

  private static int bytesOf(@Nullable Version version) {
    return version == null
        ? 0
        : ROW_OVERHEAD_BYTES + version.row.key().length + version.row.value().length;
  }

  /**
   * Moves to the page the collected versions that no later block changes. Two keys may share a
   * hash, so each later block that lists a key's hash must be opened. Taking those from the last
   * one down opens each only once.
   */
  private void addLiveRows(GroupState state, Bucket bucket) {
    TreeMap<Place, List<Version>> doubted = new TreeMap<>();
    BiConsumer<Version, Place> lookBefore =
        (version, limit) -> {
          Place later = lastListing(state, bucket, version, limit);
          if (later == null) {
            rows.add(version.row);
          } else {
            doubted.computeIfAbsent(later, _ -> new ArrayList<>()).add(version);
          }
        };
    Place end = new Place(bucket.files().size() - 1, bucket.files().getLast().file().length());
    versions.values().forEach(version -> lookBefore.accept(version, end));
    versions.clear();
    while (!doubted.isEmpty()) {
      Place at = doubted.lastKey();
      for (Version version : doubted.pollLastEntry().getValue()) {
        if (search.open(bucket.files().get(at.file), at.offset).find(version.row.key()) == null) {
          lookBefore.accept(version, at);
        }
      }
    }
  }

  /** The last block between a version's own and {@code limit} that lists the hash of its key. */
  private @Nullable Place lastListing(
      GroupState state, Bucket bucket, Version version, Place limit) {
    long[] hashes = state.hashesOf(version.row.key());
    for (int at = bucket.lastThatMayName(hashes, limit.file + 1);
        at >= version.place.file;
        at = bucket.lastThatMayName(hashes, at)) {
      IndexedFile each = bucket.files().get(at);
      long hash = hashes[state.rowHashes().indexOf(each.file().rowHash())];
      int before = at == limit.file ? limit.offset : each.file().length();
      int offset = each.index().lastBefore(hash, before, files);
      if (offset > (at == version.place.file ? version.place.offset : FileIndex.ABSENT)) {
        return new Place(at, offset);
      }
    }
    return null;
  }
}
