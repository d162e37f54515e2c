/** Sends committed effects, and decides what each result proves for that kind of destination. */
@NullMarked
package dev.semel.outbox.send;

import org.jspecify.annotations.NullMarked;
