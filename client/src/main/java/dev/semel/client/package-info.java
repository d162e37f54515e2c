/**
 * The Java client: start at {@link dev.semel.client.SemelClient}. Depends on {@code base}, {@code
 * http} and Jackson.
 */
@NullMarked
package dev.semel.client;

import org.jspecify.annotations.NullMarked;
