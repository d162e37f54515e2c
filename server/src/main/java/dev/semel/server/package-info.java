/**
 * Assembles a running node: a host, and real threads, sockets and files for its ports. May depend
 * on every other package of this module. Start at {@link dev.semel.server.Node}.
 */
@NullMarked
package dev.semel.server;

import org.jspecify.annotations.NullMarked;
