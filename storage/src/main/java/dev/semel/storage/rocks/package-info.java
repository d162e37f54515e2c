/**
 * The state store on RocksDB. Checkpoints wait in this package's own sorted memtables and are
 * ingested as whole files, so RocksDB's log and memtables carry no rows. Each expiry bucket is a
 * column family, which is dropped whole.
 */
@NullMarked
package dev.semel.storage.rocks;

import org.jspecify.annotations.NullMarked;
