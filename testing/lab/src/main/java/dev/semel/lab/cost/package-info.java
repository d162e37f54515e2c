/** Tools that measure what one part of Semel costs, or what one change gains. */
@NullMarked
package dev.semel.lab.cost;

import org.jspecify.annotations.NullMarked;
