/** Exports the spans of sampled commands and of their calls, with OpenTelemetry's library. */
@NullMarked
package dev.semel.server.tracing;

import org.jspecify.annotations.NullMarked;
