/**
 * What a node's groups share for one destination: its rate limit, the slow-down after failures, its
 * circuit breaker, and the memory for its effects.
 */
@NullMarked
package dev.semel.engine.outbox.limit;

import org.jspecify.annotations.NullMarked;
