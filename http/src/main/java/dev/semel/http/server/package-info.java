/** A server for HTTP/1.1 and HTTP/2 on one port. */
@NullMarked
package dev.semel.http.server;

import org.jspecify.annotations.NullMarked;
