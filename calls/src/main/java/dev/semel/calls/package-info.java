/**
 * The fate of one outside call, as pure functions. {@link dev.semel.calls.CallRules} says what may
 * be done next for a {@link dev.semel.calls.CallState}, and what each event makes of that state.
 * Queues, limits and holds may delay a step, and never choose one.
 */
@NullMarked
package dev.semel.calls;

import org.jspecify.annotations.NullMarked;
