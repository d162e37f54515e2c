/**
 * What a node's groups share for one destination: its rate limit, the state of each of its
 * addresses, and the memory for its effects.
 */
@NullMarked
package dev.semel.outbox.limit;

import org.jspecify.annotations.NullMarked;
