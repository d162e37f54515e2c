/** An application's handlers, and the rules that one run is held to on a primary and in tests. */
@NullMarked
package dev.semel.app;

import org.jspecify.annotations.NullMarked;
