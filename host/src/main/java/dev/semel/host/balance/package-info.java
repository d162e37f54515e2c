/** Decides which primaries to hand over to other nodes, and when. */
@NullMarked
package dev.semel.host.balance;

import org.jspecify.annotations.NullMarked;
