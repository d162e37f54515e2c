package dev.semel.storage.blocks;

import dev.semel.rows.RowHash;
import dev.semel.storage.blockfile.OpenIndex;
import dev.semel.storage.blockfile.ShortHash;
import java.util.ArrayList;
import java.util.List;

/**
 * Says whether any block of a mapped group may name a key. An event loop asks this several times
 * for each command, with cold caches, so it holds the tables themselves and not their owners.
 */
final class BlockFilter {
  private final RowHash[] rowHashes;
  private final char[][] keyMaps;
  private final long[][] openIndexes;

  /** A sum of cells, as in {@link OpenIndex}. */
  @SuppressWarnings("UnusedVariable")
  private long prefetched;

  BlockFilter(List<Bucket> buckets, List<RowHash> rowHashes) {
    List<char[]> maps = new ArrayList<>();
    List<long[]> tables = new ArrayList<>();
    for (Bucket bucket : buckets) {
      KeyMap map = bucket.keyMap();
      if (map != null && bucket.files().getFirst().file().isSealed()) {
        maps.add(map.marks());
      }
      if (bucket.files().getLast().index() instanceof OpenIndex open) {
        tables.add(open.cells());
      }
    }
    this.rowHashes = rowHashes.toArray(RowHash[]::new);
    keyMaps = maps.toArray(char[][]::new);
    openIndexes = tables.toArray(long[][]::new);
  }

  /** It reads no file, takes no lock and allocates nothing. */
  boolean mayName(byte[] key) {
    for (RowHash rowHash : rowHashes) {
      long hash = ShortHash.of(rowHash.of(key));
      long sum = 0;
      for (long[] cells : openIndexes) {
        sum += cells[ShortHash.slot(hash, cells.length)];
      }
      for (char[] marks : keyMaps) {
        sum += marks[ShortHash.slot(hash, marks.length)];
      }
      prefetched = sum;
      for (long[] cells : openIndexes) {
        if (OpenIndex.lastEntry(cells, hash) != 0) {
          return true;
        }
      }
      for (char[] marks : keyMaps) {
        if (KeyMap.mayBeInAny(marks, hash)) {
          return true;
        }
      }
    }
    return false;
  }
}
