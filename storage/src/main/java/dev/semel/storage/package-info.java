/**
 * What a node keeps on disk: the ports for files and for state, and the ways in which they fail.
 * The write-ahead log is in {@code wal}, the state store in {@code blocks}, and its place on a real
 * disk in {@code rocks}.
 */
@NullMarked
package dev.semel.storage;

import org.jspecify.annotations.NullMarked;
