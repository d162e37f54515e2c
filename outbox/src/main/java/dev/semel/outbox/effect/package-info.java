/** The state of one open effect and of its destination, which all parts of the outbox share. */
@NullMarked
package dev.semel.outbox.effect;

import org.jspecify.annotations.NullMarked;
