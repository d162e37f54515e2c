/** How commands take text and print their results. Depends on picocli, and on no command. */
@NullMarked
package dev.semel.cli.terminal;

import org.jspecify.annotations.NullMarked;
