/** Fake time, threads, network, disk and state store. Depends on no other simulator package. */
@NullMarked
package dev.semel.simulator.world;

import org.jspecify.annotations.NullMarked;
