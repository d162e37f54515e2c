/**
 * Assembles a running node: a host, and real threads, sockets and files for its ports. May depend
 * on every other package of this module but the commands.
 */
@NullMarked
package dev.semel.server;

import org.jspecify.annotations.NullMarked;
