/** A run in which many effects want few calls, so that rates and turns can be judged. */
@NullMarked
package dev.semel.simulator.pacing;

import org.jspecify.annotations.NullMarked;
