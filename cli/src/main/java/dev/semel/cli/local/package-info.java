/** A cluster of node processes on this machine, for {@code semel dev} and for tests. */
@NullMarked
package dev.semel.cli.local;

import org.jspecify.annotations.NullMarked;
