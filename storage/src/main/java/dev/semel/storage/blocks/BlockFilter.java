package dev.semel.storage.blocks;

import dev.semel.rows.RowHash;
import dev.semel.storage.blockfile.OpenIndex;
import dev.semel.storage.blockfile.ShortHash;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Says whether any block of a mapped group may name a key. An event loop asks this several times
 * for each command, with cold caches, so it holds the tables themselves and not their owners.
 */
final class BlockFilter {
  private final RowHash[] rowHashes;
  private final KeyMap[] keyMaps;
  private final long[][] openIndexes;

  /** A sum of cells, as in {@link OpenIndex}. */
  @SuppressWarnings("UnusedVariable")
  private long prefetched;

  BlockFilter(List<Bucket> buckets, List<RowHash> rowHashes) {
    List<KeyMap> maps = new ArrayList<>();
    List<long[]> tables = new ArrayList<>();
    for (Bucket bucket : buckets) {
      maps.addAll(Objects.requireNonNull(bucket.keyMaps()));
      if (bucket.files().getLast().index() instanceof OpenIndex open) {
        tables.add(open.cells());
      }
    }
    this.rowHashes = rowHashes.toArray(RowHash[]::new);
    keyMaps = maps.toArray(KeyMap[]::new);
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
      for (KeyMap map : keyMaps) {
        sum += map.prefetch(hash);
      }
      prefetched = sum;
      for (long[] cells : openIndexes) {
        if (OpenIndex.lastEntry(cells, hash) != 0) {
          return true;
        }
      }
      for (KeyMap map : keyMaps) {
        if (map.filesWith(hash) != 0) {
          return true;
        }
      }
    }
    return false;
  }
}
