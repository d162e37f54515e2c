/**
 * The reference workload: shoppers that place, read, resubmit and cancel orders on an open-loop
 * schedule, and write down what they sent and got. Depends on the Java client and {@code record}.
 */
@NullMarked
package dev.semel.lab.load;

import org.jspecify.annotations.NullMarked;
