/** What happened in a run, as the checkers hear of it. Depends on {@code world}. */
@NullMarked
package dev.semel.simulator.history;

import org.jspecify.annotations.NullMarked;
