/**
 * A whole Larkfield on one machine: a {@link dev.semel.lab.testbed.Testbed} of node and service
 * processes, and a {@link dev.semel.lab.testbed.Trial} that runs load and audit around a script of
 * faults.
 */
@NullMarked
package dev.semel.lab.testbed;

import org.jspecify.annotations.NullMarked;
