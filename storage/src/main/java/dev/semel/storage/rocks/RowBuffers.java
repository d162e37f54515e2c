package dev.semel.storage.rocks;

import java.nio.ByteBuffer;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/** One row on its way into a file. RocksDB reads these in place, where it would copy an array. */
final class RowBuffers {
  ByteBuffer key = ByteBuffer.allocateDirect(0);
  ByteBuffer value = ByteBuffer.allocateDirect(0);

  /** Makes room for a row whose key and value have so many bytes, and writes the key's prefix. */
  void begin(int generation, int rowBytes) {
    int length = BucketTable.PREFIX_BYTES + rowBytes;
    if (length > key.capacity()) {
      key = ByteBuffer.allocateDirect(2 * length);
      value = ByteBuffer.allocateDirect(2 * length);
    }
    key.clear().putInt(generation);
    value.clear();
  }

  void putIn(SstFileWriter file) throws RocksDBException {
    file.put(key.flip(), value.flip());
  }
}
