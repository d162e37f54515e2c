/** Follows the change feed beside the benchmark, times it, and checks it against the orders. */
@NullMarked
package dev.semel.lab.feed;

import org.jspecify.annotations.NullMarked;
