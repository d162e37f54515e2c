/** What all of a host's threads share: its lifecycle, its executors and its memory limits. */
@NullMarked
package dev.semel.host.runtime;

import org.jspecify.annotations.NullMarked;
