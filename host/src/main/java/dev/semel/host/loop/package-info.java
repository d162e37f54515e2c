/**
 * One event loop and the groups on it. It admits requests, drives each replica and its engine,
 * batches their writes and messages, and copies snapshots.
 */
@NullMarked
package dev.semel.host.loop;

import org.jspecify.annotations.NullMarked;
