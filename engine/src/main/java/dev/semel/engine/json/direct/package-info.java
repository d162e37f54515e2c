/**
 * Binds the commonest shapes of value to JSON at a fraction of Jackson's cost: records of strings,
 * whole numbers, booleans, enums, lists, sets and other such records. Start at {@link
 * dev.semel.engine.json.direct.DirectCodecs}.
 *
 * <p>It gives exactly Jackson's result or none. Any other type, and any text that is wrong or needs
 * a rule of coercion, is left to Jackson, which also words every error.
 */
@NullMarked
package dev.semel.engine.json.direct;

import org.jspecify.annotations.NullMarked;
