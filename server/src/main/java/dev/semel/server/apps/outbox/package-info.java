/**
 * The built-in application {@code outbox}: records and effects for clients in any language, with no
 * handler to write. Start at {@link dev.semel.server.apps.outbox.OutboxApplication}.
 *
 * <p>Depends on the application API, on Jackson, and on the engine for its limits on text and
 * answers.
 */
@NullMarked
package dev.semel.server.apps.outbox;

import org.jspecify.annotations.NullMarked;
