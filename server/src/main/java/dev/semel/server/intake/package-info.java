/** The port at which providers deliver their webhooks' events. */
@NullMarked
package dev.semel.server.intake;

import org.jspecify.annotations.NullMarked;
