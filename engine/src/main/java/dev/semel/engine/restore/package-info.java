/**
 * Turns one group's archived state into the start of a new history. It runs offline, and gives the
 * same result on every node.
 */
@NullMarked
package dev.semel.engine.restore;

import org.jspecify.annotations.NullMarked;
