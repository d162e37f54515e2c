/**
 * What a node's groups share for one destination: the window of calls and the breaker for each of
 * its addresses, its declared rate, and the memory for its effects.
 */
@NullMarked
package dev.semel.outbox.limit;

import org.jspecify.annotations.NullMarked;
