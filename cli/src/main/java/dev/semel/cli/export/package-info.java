/** Reads every group's feed into one stream of JSON lines, for {@code semel export}. */
@NullMarked
package dev.semel.cli.export;

import org.jspecify.annotations.NullMarked;
