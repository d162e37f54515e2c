/**
 * What the engine asks of the node that runs it, and what the node declares. Depends on no other
 * part of the engine.
 */
@NullMarked
package dev.semel.primary.port;

import org.jspecify.annotations.NullMarked;
