package dev.semel.storage.blocks;

import dev.semel.rows.Change;
import dev.semel.storage.blockfile.BlockFile;
import dev.semel.storage.blockfile.BlockFolder;
import dev.semel.storage.hot.HotFiles;
import dev.semel.storage.hot.HotRows;
import java.util.Arrays;
import java.util.List;

/**
 * The permanent rows of a snapshot that is being installed. They go where a checkpoint would put
 * them, in a new generation and in hot files that this object holds.
 */
final class ArrivingRows {
  /**
   * The filter has room for this share of a row log's bytes, in keys. A full one only costs time.
   */
  private static final int LOG_BYTES_A_KEY = 1024;

  final int generation;

  private final BlockFolder folder;
  private final PermanentRows permanent;
  private final int logBytes;
  private final KeyFilter ordered;
  private HotRows hot = HotRows.NONE;
  private boolean hasRows;

  ArrivingRows(BlockFolder folder, PermanentRows permanent, int rowLogBytes) {
    this.folder = folder;
    this.permanent = permanent;
    generation = permanent.takeGeneration();
    logBytes = (int) (rowLogBytes * HotRows.MOST_LIVE_SHARE);
    ordered = new KeyFilter(rowLogBytes / LOG_BYTES_A_KEY);
  }

  /** A write may name a key only once, so each run of rising keys is written by itself. */
  void add(List<Change> rows) {
    for (int from = 0, next = 1; from < rows.size(); next++) {
      if (next == rows.size()
          || Arrays.compareUnsigned(rows.get(next - 1).key(), rows.get(next).key()) >= 0) {
        write(rows.subList(from, next));
        from = next;
      }
    }
  }

  HotFiles hotFiles() {
    return hot.files();
  }

  void discard() {
    folder.release(hot.files().all());
    if (hasRows) {
      permanent.discard(generation);
    }
  }

  private void write(List<Change> rows) {
    hasRows = true;
    HotRows.Next next =
        hot.write(
            rows, List.of(), folder, logBytes, key -> ordered.mayContain(KeyFilter.hash(key)));
    long[] hashes =
        next.ordered().stream()
            .filter(change -> change.value() != null)
            .mapToLong(change -> KeyFilter.hash(change.key()))
            .toArray();
    ordered.add(hashes, hashes.length);
    permanent.batchOf(generation, next.ordered()).commit();
    next.publish().run();
    folder.release(BlockFile.without(hot.files().all(), next.rows().files().all()));
    hot = next.rows();
  }
}
