/**
 * A throw-away cluster inside a node's JVM, which runs the code of a primary and of its faults
 * before any client has to wait for that code to be loaded and compiled.
 */
@NullMarked
package dev.semel.server.rehearsal;

import org.jspecify.annotations.NullMarked;
