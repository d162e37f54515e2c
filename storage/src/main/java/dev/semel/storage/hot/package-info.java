/**
 * The permanent rows that change too often to be worth sorting: applications' small rows, and the
 * transient row. Each group keeps them in files of its own, in front of the ordered store.
 */
@NullMarked
package dev.semel.storage.hot;

import org.jspecify.annotations.NullMarked;
