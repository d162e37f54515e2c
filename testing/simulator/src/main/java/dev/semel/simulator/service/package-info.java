/**
 * Outside services of each kind, and the way to them. Depends on {@code world} and {@code history}.
 */
@NullMarked
package dev.semel.simulator.service;

import org.jspecify.annotations.NullMarked;
