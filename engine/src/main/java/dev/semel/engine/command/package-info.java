/**
 * Runs applications' handlers for commands, queries and outcomes. Depends on {@code api}, {@code
 * outbox} and {@code view}.
 */
@NullMarked
package dev.semel.engine.command;

import org.jspecify.annotations.NullMarked;
