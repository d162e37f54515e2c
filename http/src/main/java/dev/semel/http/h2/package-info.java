/** The HTTP/2 frames, header compression and flow control that client and server share. */
@NullMarked
package dev.semel.http.h2;

import org.jspecify.annotations.NullMarked;
