/** Carries what one group's primary has to say to another's: claims to keys, and messages. */
@NullMarked
package dev.semel.host.relay;

import org.jspecify.annotations.NullMarked;
