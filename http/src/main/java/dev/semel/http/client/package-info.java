/**
 * An HTTP/1.1 and HTTP/2 client for one event loop. Each failure says whether the request may have
 * been sent.
 */
@NullMarked
package dev.semel.http.client;

import org.jspecify.annotations.NullMarked;
