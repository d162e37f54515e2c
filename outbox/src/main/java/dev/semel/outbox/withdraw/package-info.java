/**
 * Withdraws effects that a handler has cancelled, or whose deadlines have passed, if they have
 * certainly not acted.
 */
@NullMarked
package dev.semel.outbox.withdraw;

import org.jspecify.annotations.NullMarked;
