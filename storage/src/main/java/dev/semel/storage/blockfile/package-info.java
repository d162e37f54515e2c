/**
 * One file of blocks: its frames, its index while it is open and once it is sealed, and the folder
 * that decides how long it lives. The package {@code blocks} makes groups of these files.
 */
@NullMarked
package dev.semel.storage.blockfile;

import org.jspecify.annotations.NullMarked;
