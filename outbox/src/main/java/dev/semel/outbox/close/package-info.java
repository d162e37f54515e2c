/** Closes answered effects in the log, and tells fenced receivers that they are closed. */
@NullMarked
package dev.semel.outbox.close;

import org.jspecify.annotations.NullMarked;
