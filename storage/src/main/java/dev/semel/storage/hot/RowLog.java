package dev.semel.storage.hot;

import dev.semel.base.ByteWriter;
import dev.semel.rows.Change;
import dev.semel.storage.blockfile.BlockFile;
import dev.semel.storage.blockfile.BlockFolder;
import dev.semel.storage.blockfile.FileBytes;
import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import java.util.AbstractList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A file to which a group appends small rows, and its index. A key's last row in it hides whatever
 * the ordered store has for that key, unless it is a marker. The index is shared with the longer
 * logs that follow, and is added to only once their bytes are in the file.
 */
record RowLog(BlockFile file, RowLogIndex index) {
  /** The offsets of each key's last row, without markers, in the bytes of a whole file. */
  record Live(RowBytes bytes, IntArrayList rows) {
    int length() {
      return rows.intStream().map(row -> bytes.end(row) - row).sum();
    }

    ByteWriter copy() {
      ByteWriter out = new ByteWriter(length());
      rows.forEach(row -> out.raw(bytes.array(), row, bytes.end(row) - row));
      return out;
    }

    /** Each change is made when it is asked for. */
    List<Change> sorted() {
      bytes.sort(rows.elements(), 0, rows.size());
      return new AbstractList<>() {
        @Override
        public Change get(int index) {
          return bytes.change(rows.getInt(index));
        }

        @Override
        public int size() {
          return rows.size();
        }
      };
    }
  }

  static RowLog of(BlockFile file, RowBytes bytes, RowLogIndex empty) {
    empty.add(bytes, file.length(), 0);
    return new RowLog(file, empty);
  }

  /** Reads a whole file, and checks every row. */
  static RowBytes read(BlockFile file, FileBytes files) {
    return readFrom(0, file, files);
  }

  /** The same, from one row on. Its offset in the result is 0. */
  static RowBytes readFrom(int start, BlockFile file, FileBytes files) {
    RowBytes bytes = new RowBytes(files.read(file, start, file.length() - start));
    for (int row = 0; row < file.length() - start; row = bytes.end(row)) {
      check(bytes, row, file);
    }
    return bytes;
  }

  /** Null if the ordered store decides. */
  byte @Nullable [] find(byte[] key, FileBytes files) {
    int last = index.lastOf(key);
    if (last < 0) {
      return null;
    }
    RowBytes one = readOne(last, files);
    if (one.hasKey(0, key)) {
      return one.value(0);
    }
    // Another key has the same tag, as for one look-up in a million.
    RowBytes all = read(file, files);
    byte[] value = null;
    for (int row = 0; row < Math.min(last, file.length()); row = all.end(row)) {
      value = all.hasKey(row, key) ? all.value(row) : value;
    }
    return value;
  }

  /** The row at an offset, which is 0 in the result. */
  RowBytes readOne(int row, FileBytes files) {
    int length =
        row < file.length()
            ? Math.min(RowBytes.MOST_BYTES, file.length() - row)
            : new RowBytes(files.read(file, row, RowBytes.HEAD_BYTES)).end(0);
    RowBytes one = new RowBytes(files.read(file, row, length));
    check(one, 0, file);
    return one;
  }

  /** The index must not have gone on beyond this log. */
  Live live(RowBytes bytes) {
    IntArrayList live = new IntArrayList(index.liveRows());
    // The last row of each key that a later key's tag hides.
    IntSortedSet hidden = new IntAVLTreeSet((IntComparator) bytes::compareKeys);
    int[] rows = new int[RowLogIndex.BATCH];
    long[] lasts = new long[rows.length];
    for (int next = 0; next < file.length(); ) {
      int count = 0;
      for (; count < rows.length && next < file.length(); next = bytes.end(next)) {
        rows[count] = next;
        lasts[count++] = index.tagOf(bytes, next);
      }
      index.prefetch(lasts, count);
      for (int i = 0; i < count; i++) {
        lasts[i] = index.lastOf(lasts[i]);
      }
      for (int i = 0; i < count; i++) {
        if (lasts[i] != rows[i] && bytes.compareKeys(rows[i], (int) lasts[i]) != 0) {
          hidden.remove(rows[i]);
          hidden.add(rows[i]);
        } else if (lasts[i] == rows[i] && !bytes.isMarker(rows[i])) {
          live.add(rows[i]);
        }
      }
    }
    hidden.intStream().filter(row -> !bytes.isMarker(row)).forEach(live::add);
    return new Live(bytes, live);
  }

  private static void check(RowBytes bytes, int row, BlockFile file) {
    if (!bytes.isSound(row)) {
      throw BlockFolder.damage(file, "has a row that fails its checksum");
    }
  }
}
