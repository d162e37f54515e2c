/** The {@code semel} command. Only test launchers depend on this package. */
@NullMarked
package dev.semel.cli;

import org.jspecify.annotations.NullMarked;
