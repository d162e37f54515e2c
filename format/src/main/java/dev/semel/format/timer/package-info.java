/**
 * How timers are stored: each in the index by due time, with a row by its name that points there.
 */
@NullMarked
package dev.semel.format.timer;

import org.jspecify.annotations.NullMarked;
