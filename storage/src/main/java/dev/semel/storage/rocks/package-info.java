/**
 * The state store on a real disk: its folder, RocksDB for the permanent rows, and the migration of
 * a store that release 1.0.0 wrote. {@code StoreFolder} is the way in.
 */
@NullMarked
package dev.semel.storage.rocks;

import org.jspecify.annotations.NullMarked;
