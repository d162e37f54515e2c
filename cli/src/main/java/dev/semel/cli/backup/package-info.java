/** What the {@code semel backup} commands do with an archive. */
@NullMarked
package dev.semel.cli.backup;

import org.jspecify.annotations.NullMarked;
