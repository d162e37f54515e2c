/** Runs that need long quiet, many nodes or distance: sleeping groups, healing and regions. */
@NullMarked
package dev.semel.simulator.scale;

import org.jspecify.annotations.NullMarked;
