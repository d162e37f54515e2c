/**
 * A primary's pending state: its rows and clock as of the last decision, and the log that holds
 * answers back until those decisions have committed.
 */
@NullMarked
package dev.semel.primary.state;

import org.jspecify.annotations.NullMarked;
