/**
 * Where effects wait for a call, a retry or an operator. A window of them is in memory. The rest
 * are only in the store: those that are untried in order of sequence, and the failed ones by due
 * time.
 */
@NullMarked
package dev.semel.outbox.schedule;

import org.jspecify.annotations.NullMarked;
