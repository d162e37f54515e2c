/** The TCP connections between nodes. Knows frames, and nothing of what is in them. */
@NullMarked
package dev.semel.server.peer;

import org.jspecify.annotations.NullMarked;
