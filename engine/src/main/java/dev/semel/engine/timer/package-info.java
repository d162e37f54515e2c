/**
 * A group's timers: their rows, their clock, and operators' requests. They fire in {@code
 * engine.command}.
 */
@NullMarked
package dev.semel.engine.timer;

import org.jspecify.annotations.NullMarked;
