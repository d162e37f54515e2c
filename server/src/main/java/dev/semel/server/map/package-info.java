/**
 * The cluster map: which nodes exist, and which should hold each group. Values and pure functions,
 * with no I/O.
 */
@NullMarked
package dev.semel.server.map;

import org.jspecify.annotations.NullMarked;
