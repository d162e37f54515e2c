/** The values that a group's log is made of: entries, members and checkpoints. */
@NullMarked
package dev.semel.vsr.log;

import org.jspecify.annotations.NullMarked;
