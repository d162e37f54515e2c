/** What a replica needs from the node that runs it, and what a primary offers to the engine. */
@NullMarked
package dev.semel.vsr.port;

import org.jspecify.annotations.NullMarked;
