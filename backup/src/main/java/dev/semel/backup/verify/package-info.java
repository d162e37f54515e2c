/** Reads an archive back, to show that it restores. */
@NullMarked
package dev.semel.backup.verify;

import org.jspecify.annotations.NullMarked;
