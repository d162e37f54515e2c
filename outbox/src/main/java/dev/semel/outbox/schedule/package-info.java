/**
 * Where effects wait for a call, a retry or an operator. They are ordered by the time at which they
 * are due. A window of them is in memory, and the rest are only in the store.
 */
@NullMarked
package dev.semel.outbox.schedule;

import org.jspecify.annotations.NullMarked;
