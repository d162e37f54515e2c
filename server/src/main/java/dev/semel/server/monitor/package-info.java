/**
 * How a node is watched: Prometheus metrics and the status page. Reads the node's status and
 * counters, and changes nothing.
 */
@NullMarked
package dev.semel.server.monitor;

import org.jspecify.annotations.NullMarked;
