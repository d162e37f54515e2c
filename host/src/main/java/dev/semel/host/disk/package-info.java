/**
 * The records that a host writes to the shared log, their replay at boot, and the detection of
 * disks that were copied or rolled back.
 *
 * <p>A rollback shows when a peer remembers a {@link dev.semel.host.disk.DurablePosition} that the
 * disk no longer has.
 */
@NullMarked
package dev.semel.host.disk;

import org.jspecify.annotations.NullMarked;
