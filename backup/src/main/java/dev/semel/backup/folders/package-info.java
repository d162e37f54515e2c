/** Chooses, among the logs in nodes' data folders, those that an import archives. */
@NullMarked
package dev.semel.backup.folders;

import org.jspecify.annotations.NullMarked;
