/**
 * {@code semel check-receiver}: tests any implementation of the fenced protocol from outside. It
 * shares no code with the {@code receiver} library or with the sender.
 */
@NullMarked
package dev.semel.cli.check;

import org.jspecify.annotations.NullMarked;
