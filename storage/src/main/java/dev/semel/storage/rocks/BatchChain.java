package dev.semel.storage.rocks;

import dev.semel.storage.DamagedDisk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * Proves at boot that no batch is missing from the middle. If RocksDB's manifest loses its end, it
 * forgets its last tables and still replays the log that came after them, without a word.
 *
 * <p>Each batch puts a key with its own number, and deletes the key of the batch before it. The
 * first batch also puts number 0, which stays. So any gap leaves a key too many or too few.
 */
final class BatchChain {
  /** Above every key that the store's user writes. */
  private static final int PREFIX = -1;

  private static final byte[] NOTHING = new byte[0];

  private final RocksDB db;
  private long last;

  BatchChain(RocksDB db) throws DamagedDisk, RocksDBException {
    this.db = db;
    List<Long> numbers = new ArrayList<>();
    try (RocksIterator keys = db.newIterator()) {
      for (keys.seek(keyOf(0)); keys.isValid(); keys.next()) {
        numbers.add(ByteBuffer.wrap(keys.key()).getLong(Integer.BYTES));
      }
      keys.status();
    }
    last = numbers.isEmpty() ? 0 : numbers.getLast();
    if (!numbers.isEmpty() && !numbers.equals(List.of(0L, last))) {
      throw new DamagedDisk("the state store has lost some of its permanent rows");
    }
  }

  synchronized void write(WriteBatch batch, WriteOptions options) throws RocksDBException {
    if (last == 0) {
      batch.put(keyOf(0), NOTHING);
    } else {
      batch.delete(keyOf(last));
    }
    batch.put(keyOf(last + 1), NOTHING);
    db.write(options, batch);
    last++;
  }

  private static byte[] keyOf(long number) {
    return ByteBuffer.allocate(Integer.BYTES + Long.BYTES).putInt(PREFIX).putLong(number).array();
  }
}
