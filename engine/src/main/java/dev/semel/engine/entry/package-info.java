/**
 * The formats of entries and rows, and the {@link dev.semel.engine.entry.Applier}, which turns
 * committed entries into changes to rows. Every replica runs it.
 */
@NullMarked
package dev.semel.engine.entry;

import org.jspecify.annotations.NullMarked;
