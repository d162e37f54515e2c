/**
 * The stored index by due time. A {@link dev.semel.primary.due.DueQueue} may have any length, and
 * keeps only the rows that are due soon in memory. It reads the others through {@link
 * dev.semel.primary.due.OrderedRows}, which merges the store with what has been decided since.
 */
@NullMarked
package dev.semel.primary.due;

import org.jspecify.annotations.NullMarked;
