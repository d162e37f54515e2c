/**
 * What entries and rows hold, and the fold that turns the one into the other. Every replica runs
 * it. Depends on {@code store} and {@code port}.
 */
@NullMarked
package dev.semel.engine.entry;

import org.jspecify.annotations.NullMarked;
