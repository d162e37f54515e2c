package dev.semel.simulator.fault;

import dev.semel.simulator.cluster.Machine;
import java.util.function.Consumer;

/** One way to break things, aimed at a machine. It arranges its own end. */
record Fault(String name, Consumer<Machine> strike) {}
