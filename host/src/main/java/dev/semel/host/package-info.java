/**
 * One node's replicas for one boot of one disk. {@link dev.semel.host.Host} is the way in. Nothing
 * in this module owns a thread, socket, file, clock or unseeded randomness.
 */
@NullMarked
package dev.semel.host;

import org.jspecify.annotations.NullMarked;
