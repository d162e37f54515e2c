/** Keeps a handler that runs out of stack from doing so within the node's own code. */
@NullMarked
package dev.semel.app.stack;

import org.jspecify.annotations.NullMarked;
