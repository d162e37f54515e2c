/** Machines that run the shipped host over the fakes of {@code world}. */
@NullMarked
package dev.semel.simulator.cluster;

import org.jspecify.annotations.NullMarked;
