/**
 * A primary's open effects, with one queue for each destination. Most are only slots, which take
 * the {@code StraightPath} until they meet trouble. Any other effect waits in {@code schedule}, is
 * sent by {@code send} within the limits of {@code limit}, and is closed by {@code close}. Through
 * {@code fate}, they all ask {@code dev.semel.calls} what may be done for it.
 */
@NullMarked
package dev.semel.outbox;

import org.jspecify.annotations.NullMarked;
