/**
 * Runs in which whole clusters are lost and restored, and the checker that spans their histories.
 */
@NullMarked
package dev.semel.simulator.restore;

import org.jspecify.annotations.NullMarked;
