/**
 * Viewstamped Replication for one group. {@link dev.semel.vsr.Replica} takes each event, and gives
 * it to the role that the replica has at that time. Nothing in this module owns a thread, socket,
 * file, clock or randomness.
 */
@NullMarked
package dev.semel.vsr;

import org.jspecify.annotations.NullMarked;
