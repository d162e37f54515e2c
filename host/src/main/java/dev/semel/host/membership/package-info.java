/** Decides which member of a group to replace next, and when. */
@NullMarked
package dev.semel.host.membership;

import org.jspecify.annotations.NullMarked;
