/** What a group logs about each destination, and the counters of its effects. */
@NullMarked
package dev.semel.format.destination;

import org.jspecify.annotations.NullMarked;
