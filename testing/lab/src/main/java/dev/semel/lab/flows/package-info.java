/**
 * The workloads that wait: whole order flows with their own audit, and the benchmark of timers.
 * Each runs beside the reference workload.
 */
@NullMarked
package dev.semel.lab.flows;

import org.jspecify.annotations.NullMarked;
