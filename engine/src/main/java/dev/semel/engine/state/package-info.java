/**
 * A primary's state at the tip of its log, and the gate that holds answers back until that tip has
 * committed. Depends on {@code log}.
 */
@NullMarked
package dev.semel.engine.state;

import org.jspecify.annotations.NullMarked;
