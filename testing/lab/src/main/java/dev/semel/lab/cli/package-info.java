/** The {@code larkfield} command. */
@NullMarked
package dev.semel.lab.cli;

import org.jspecify.annotations.NullMarked;
