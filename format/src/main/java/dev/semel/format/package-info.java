/**
 * The formats of entries and rows, and the {@link dev.semel.format.Applier}, which turns committed
 * entries into blocks and changes to permanent rows. Every replica runs it.
 */
@NullMarked
package dev.semel.format;

import org.jspecify.annotations.NullMarked;
