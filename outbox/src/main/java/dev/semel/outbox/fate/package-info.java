/**
 * Puts a destination's effects before the rules of {@code dev.semel.calls}: it gathers what those
 * need to know, and decides nothing itself.
 */
@NullMarked
package dev.semel.outbox.fate;

import org.jspecify.annotations.NullMarked;
