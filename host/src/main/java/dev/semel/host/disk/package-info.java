/**
 * The replicas of one node: their event loops, the log that they share, heartbeats, checkpoints,
 * snapshots, member swaps and hand-overs. Start at {@link dev.semel.host.Host}.
 *
 * <p>Depends on {@code vsr}, {@code engine} and {@code storage}. Threads, sockets, files and clocks
 * are given to it, so the same code runs in a node and in the simulator.
 */
@NullMarked
package dev.semel.host.disk;

import org.jspecify.annotations.NullMarked;
