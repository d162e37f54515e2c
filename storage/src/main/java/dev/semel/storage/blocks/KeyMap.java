package dev.semel.storage.blocks;

import dev.semel.storage.blockfile.OpenIndex;
import dev.semel.storage.blockfile.ShortHash;

/**
 * Says which of a bucket's sealed files may hold a hash, in about four bytes a key, so that a
 * primary knows a key to be absent without reading anything. It is a hash table of 16 bits of each
 * hash, and of the file's position modulo 128. An absent hash matches about once in 10,000 times.
 *
 * <p>A hash that several files list has one cell too, or a record that is often rewritten would
 * make a long run of them. That cell gives only a bound on the position of the last such file.
 *
 * <p>It cannot grow, since it keeps too little of each hash; a full one is built again from the
 * files' indexes. One thread writes and any may read, as for {@link OpenIndex#cells}.
 */
final class KeyMap {
  private static final int CELL_BYTES = Character.BYTES + Byte.BYTES;
  private static final double MOST_LOAD = 0.85;
  private static final double FIRST_LOAD = 0.5;

  private static final int POSITIONS = 128;

  /** Zero in an empty cell. */
  private final char[] marks;

  /** A position modulo 128, or the complement of a bound, in units of {@link #stride} files. */
  private final byte[] files;

  private final int stride;
  private long keys;

  /** A sum of cells. Loading them in a loop with no branches lets their cache misses overlap. */
  @SuppressWarnings("UnusedVariable")
  private int prefetched;

  /** Has room for 70% more than this many keys, and bounds for twice this many files. */
  KeyMap(long expectedKeys, int presentFiles) {
    stride = 1 + 2 * presentFiles / POSITIONS;
    marks = new char[Math.toIntExact(bytesFor(expectedKeys) / CELL_BYTES)];
    files = new byte[marks.length];
  }

  static long bytesFor(long keys) {
    return ((long) (keys / FIRST_LOAD) + 2) * CELL_BYTES;
  }

  long bytes() {
    return (long) marks.length * CELL_BYTES;
  }

  boolean hasRoomFor(long moreKeys) {
    return keys + moreKeys <= marks.length * MOST_LOAD;
  }

  /** Adds hashes of the file at this position among the bucket's files, which come in order. */
  void add(long[] hashes, int position) {
    for (long hash : hashes) {
      int at = ShortHash.slot(hash, marks.length);
      prefetched += marks[at] + files[at];
    }
    for (long hash : hashes) {
      int at = ShortHash.slot(hash, marks.length);
      char mark = markOf(hash);
      while (marks[at] != 0 && marks[at] != mark) {
        at = next(at, marks);
      }
      files[at] = (byte) (marks[at] == 0 ? position % POSITIONS : ~boundOf(position));
      marks[at] = mark;
    }
    keys += hashes.length;
  }

  /** The table, for {@link #mayBeInAny}. */
  char[] marks() {
    return marks;
  }

  static boolean mayBeInAny(char[] marks, long hash) {
    char mark = markOf(hash);
    for (int at = ShortHash.slot(hash, marks.length); marks[at] != 0; at = next(at, marks)) {
      if (marks[at] == mark) {
        return true;
      }
    }
    return false;
  }

  boolean mayBeIn(int position, long hash) {
    char mark = markOf(hash);
    for (int at = ShortHash.slot(hash, marks.length); marks[at] != 0; at = next(at, marks)) {
      if (marks[at] == mark
          && (files[at] == position % POSITIONS || ~files[at] >= boundOf(position))) {
        return true;
      }
    }
    return false;
  }

  /** The greatest bound stands for all later files too. */
  private int boundOf(int position) {
    return Math.min(position / stride, POSITIONS - 1);
  }

  private static int next(int at, char[] marks) {
    return at + 1 == marks.length ? 0 : at + 1;
  }

  private static char markOf(long hash) {
    return (char) Math.max(1, (char) hash);
  }
}
