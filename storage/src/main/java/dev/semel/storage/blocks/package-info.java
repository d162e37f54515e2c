/**
 * The state store. Rows that expire stay in the blocks that their primary made, in append-only
 * files of one group and one expiry bucket. Permanent rows and each group's list of files are in an
 * ordered store, where one batch commits a checkpoint. {@code BlockStore} is the way in. Nothing
 * here owns a thread, a file or a clock, so the simulator runs all of it.
 */
@NullMarked
package dev.semel.storage.blocks;

import org.jspecify.annotations.NullMarked;
