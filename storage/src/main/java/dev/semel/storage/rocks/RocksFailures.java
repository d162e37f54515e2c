package dev.semel.storage.rocks;

import dev.semel.storage.CorruptStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Sorts RocksDB's failures into damaged data and other failures of the disk. */
final class RocksFailures {
  private RocksFailures() {}

  /** What a failure of RocksDB is thrown as. */
  static RuntimeException translate(RocksDBException failure) {
    String what = "the state store failed: " + failure.getMessage();
    return isDamage(failure)
        ? new CorruptStore(what, failure)
        : new UncheckedIOException(what, new IOException(failure));
  }

  /**
   * RocksDB reports a missing file as an I/O error with the subcode PathNotFound, which its Java
   * binding calls Undefined. The other subcodes that it cannot name need options that are not set
   * here. The error's text is no help, since it is in the machine's language.
   */
  static boolean isDamage(RocksDBException failure) {
    Status status = failure.getStatus();
    return status != null
        && (status.getCode() == Status.Code.Corruption
            || (status.getCode() == Status.Code.IOError
                && status.getSubCode() == Status.SubCode.Undefined));
  }
}
