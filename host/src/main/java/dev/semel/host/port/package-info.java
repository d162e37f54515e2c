/** What a host needs from the process that runs it, and the settings that it is given. */
@NullMarked
package dev.semel.host.port;

import org.jspecify.annotations.NullMarked;
