/** Reads a history back: where each group ends, and its entries in order. */
@NullMarked
package dev.semel.backup.read;

import org.jspecify.annotations.NullMarked;
