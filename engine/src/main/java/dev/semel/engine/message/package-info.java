/**
 * Messages between keys, exactly once. The sending group stores a message and delivers it until it
 * has the answer. The target commits a receipt with the command's decision, and keeps that until
 * the sender reports the message closed. Handlers are run by {@code engine.command}. The options
 * are weighed in journal/decisions/applications/messages.md.
 */
@NullMarked
package dev.semel.engine.message;

import org.jspecify.annotations.NullMarked;
