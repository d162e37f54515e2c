/** Lets effects of several groups share chosen idempotency keys, under faults. */
@NullMarked
package dev.semel.simulator.keys;

import org.jspecify.annotations.NullMarked;
