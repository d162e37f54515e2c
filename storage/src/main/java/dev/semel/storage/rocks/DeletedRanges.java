package dev.semel.storage.rocks;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.rocksdb.Range;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;

/**
 * Drops the files that hold only deleted keys. Unlike a compaction, that takes no free space.
 * RocksDB spares level 0 and the input of a running compaction, so each range is kept in mind until
 * nothing is left of it. Thread-safe.
 */
final class DeletedRanges {
  /** The keys with {@code from <= key < until}. */
  static final class Keys {
    private final byte[] from;
    private final byte[] until;

    Keys(byte[] from, byte[] until) {
      this.from = from;
      this.until = until;
    }
  }

  private final RocksDB db;
  private final Set<Keys> unflushed = ConcurrentHashMap.newKeySet();
  private final Set<Keys> flushed = ConcurrentHashMap.newKeySet();

  DeletedRanges(RocksDB db) {
    this.db = db;
  }

  void onWritten(List<Keys> ranges) {
    unflushed.addAll(ranges);
  }

  /** The deletions that a crash could still undo, after which their files would be needed. */
  List<Keys> unflushed() {
    return List.copyOf(unflushed);
  }

  void onFlushed(List<Keys> ranges) {
    flushed.addAll(ranges);
    ranges.forEach(unflushed::remove);
  }

  void dropFiles() throws RocksDBException {
    for (Keys range : List.copyOf(flushed)) {
      db.deleteFilesInRanges(db.getDefaultColumnFamily(), List.of(range.from, range.until), false);
      if (bytesIn(range) == 0) {
        flushed.remove(range);
      }
    }
  }

  long bytesIn(Keys range) {
    try (Slice from = new Slice(range.from);
        Slice until = new Slice(range.until)) {
      List<Range> ranges = List.of(new Range(from, until));
      return db.getApproximateSizes(ranges, SizeApproximationFlag.INCLUDE_FILES)[0];
    }
  }
}
