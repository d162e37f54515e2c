/**
 * Sends effects over HTTP: the destinations of the cluster file, and the engine's sender port. It
 * makes single attempts and decodes their replies. The engine judges them and decides on repeats.
 * Start at {@link dev.semel.server.destinations.Destinations}.
 *
 * <p>Depends on the engine's ports and on {@code http}.
 */
@NullMarked
package dev.semel.server.destinations;

import org.jspecify.annotations.NullMarked;
