/** What the HTTP/1.1 client and server share in their use of Netty's codec. */
@NullMarked
package dev.semel.http.h1;

import org.jspecify.annotations.NullMarked;
