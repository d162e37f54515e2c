/**
 * Loads applications and keeps their handlers from holding up an event loop. Start at {@link
 * dev.semel.server.apps.Applications}.
 *
 * <p>Depends on the application API and the engine's JSON binding.
 */
@NullMarked
package dev.semel.server.apps;

import org.jspecify.annotations.NullMarked;
