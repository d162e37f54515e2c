/**
 * Wrappers that make one node's disk, network, calls and clock misbehave. Only the lab's launcher
 * installs them; a production node has no such switch. Depends on the node's ports.
 */
@NullMarked
package dev.semel.lab.faults;

import org.jspecify.annotations.NullMarked;
