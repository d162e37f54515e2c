/**
 * Keeps a node's archive up to date. Primaries offer their committed entries to the node's one
 * stream, backups upload checkpoints, and the primary of group 0 prunes. Only workers wait for the
 * store, and none of its failures ends the host.
 */
@NullMarked
package dev.semel.host.archive;

import org.jspecify.annotations.NullMarked;
