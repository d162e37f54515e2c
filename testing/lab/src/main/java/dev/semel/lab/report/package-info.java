/**
 * Turns an audit's findings and the processes' gauges into a run's report: JSON, a summary and a
 * plot. Depends on {@code audit}, and on the nodes' status for their use of the machine alone.
 */
@NullMarked
package dev.semel.lab.report;

import org.jspecify.annotations.NullMarked;
