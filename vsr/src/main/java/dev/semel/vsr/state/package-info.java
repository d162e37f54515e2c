/** The state that outlives a change of role: the log in memory, the view and the members. */
@NullMarked
package dev.semel.vsr.state;

import org.jspecify.annotations.NullMarked;
