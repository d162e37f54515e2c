/** Starts each system on the lab's testbed in turn, and reports the runs. */
@NullMarked
package dev.semel.peers.run;

import org.jspecify.annotations.NullMarked;
