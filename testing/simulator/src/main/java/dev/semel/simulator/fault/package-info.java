/** Breaks the cluster and its services, within the limits of the promises, and heals them. */
@NullMarked
package dev.semel.simulator.fault;

import org.jspecify.annotations.NullMarked;
