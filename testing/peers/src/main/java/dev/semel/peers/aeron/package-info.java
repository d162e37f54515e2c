/** Larkfield as a replicated state machine on Aeron Cluster. */
@NullMarked
package dev.semel.peers.aeron;

import org.jspecify.annotations.NullMarked;
