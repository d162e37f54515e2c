/** One checker for each invariant. They watch the {@code history} and change nothing. */
@NullMarked
package dev.semel.simulator.check;

import org.jspecify.annotations.NullMarked;
