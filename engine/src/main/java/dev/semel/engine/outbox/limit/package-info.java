/**
 * How fast a destination may be called: its rate limit, the slow-down after failures, and its
 * circuit breaker.
 */
@NullMarked
package dev.semel.engine.outbox.limit;

import org.jspecify.annotations.NullMarked;
