/**
 * Entries of decisions: their writer, and the {@link dev.semel.format.entry.Applier}, which turns
 * committed entries into blocks and changes to permanent rows. Every replica runs it.
 */
@NullMarked
package dev.semel.format.entry;

import org.jspecify.annotations.NullMarked;
