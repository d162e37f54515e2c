/** Moves the shared log's contents into the store, so that the log can be freed. */
@NullMarked
package dev.semel.host.checkpoint;

import org.jspecify.annotations.NullMarked;
