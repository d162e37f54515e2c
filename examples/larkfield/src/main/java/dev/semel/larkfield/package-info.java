/**
 * The example application: a grocer's orders, keyed by customer. Start at {@link
 * dev.semel.larkfield.Larkfield}.
 *
 * <p>Depends on the application API alone.
 */
@NullMarked
package dev.semel.larkfield;

import org.jspecify.annotations.NullMarked;
