/** Purges keys under faults. */
@NullMarked
package dev.semel.simulator.purge;

import org.jspecify.annotations.NullMarked;
