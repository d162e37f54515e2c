/**
 * The {@code semel} command. Each subcommand is one class; start at {@link dev.semel.cli.Semel}.
 */
@NullMarked
package dev.semel.cli;

import org.jspecify.annotations.NullMarked;
