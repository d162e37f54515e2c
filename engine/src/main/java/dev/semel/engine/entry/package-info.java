/**
 * The formats of entries and rows, and the {@link dev.semel.engine.entry.Applier}, which turns
 * committed entries into blocks and changes to permanent rows. Every replica runs it.
 */
@NullMarked
package dev.semel.engine.entry;

import org.jspecify.annotations.NullMarked;
