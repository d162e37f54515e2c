/** Judges this node by its own signals, and other nodes by their heartbeats. */
@NullMarked
package dev.semel.host.health;

import org.jspecify.annotations.NullMarked;
