/**
 * Runs whole clusters of the shipped code in one thread. A seed fixes the settings, the load, the
 * faults and the order of every event, so a failure replays exactly. Nothing depends on this.
 */
@NullMarked
package dev.semel.simulator;

import org.jspecify.annotations.NullMarked;
