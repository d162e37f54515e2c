/** What a replica does after a boot before it may vote, and how others help one that lags. */
@NullMarked
package dev.semel.vsr.recovery;

import org.jspecify.annotations.NullMarked;
