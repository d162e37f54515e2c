/**
 * The test application, its clients and its operator. Depends on {@code world}, {@code history} and
 * {@code service}.
 */
@NullMarked
package dev.semel.simulator.workload;

import org.jspecify.annotations.NullMarked;
