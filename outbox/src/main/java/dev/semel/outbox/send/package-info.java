/** Sends committed effects, and reads each result as an event for the rules. */
@NullMarked
package dev.semel.outbox.send;

import org.jspecify.annotations.NullMarked;
