/**
 * The write-ahead log that a node's groups share. It reaches files only through {@link
 * dev.semel.storage.Disk} and owns no thread or clock, so it also runs in the simulator.
 */
@NullMarked
package dev.semel.storage.wal;

import org.jspecify.annotations.NullMarked;
