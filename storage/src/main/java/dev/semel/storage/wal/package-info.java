/**
 * The write-ahead log that a node's groups share. It owns no thread, clock or file, so that it also
 * runs in the simulator. Depends on the {@code Disk} port and on {@code vsr}'s byte formats.
 */
@NullMarked
package dev.semel.storage.wal;

import org.jspecify.annotations.NullMarked;
