/**
 * Fault scenarios on real processes. Each is a script that strikes, heals, and makes claims about
 * what it saw, beside the audit. Depends on the testbed, the fault wrappers and the operator's view
 * of a cluster.
 */
@NullMarked
package dev.semel.lab.chaos;

import org.jspecify.annotations.NullMarked;
