/**
 * Runs applications' handlers for commands, queries and outcomes, and keeps the idempotency records
 * that answer repeated commands.
 */
@NullMarked
package dev.semel.engine.command;

import org.jspecify.annotations.NullMarked;
