/** Removes all that a key has, however much that is, as of one decision. */
@NullMarked
package dev.semel.engine.purge;

import org.jspecify.annotations.NullMarked;
