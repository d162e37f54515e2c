/**
 * The messages, TLS files and event loops that the HTTP client and server share. Depends on nothing
 * else in Semel.
 */
@NullMarked
package dev.semel.http;

import org.jspecify.annotations.NullMarked;
