/**
 * Keeps handlers that have hung from hanging again. Start at {@link dev.semel.engine.bars.Bars}.
 */
@NullMarked
package dev.semel.engine.bars;

import org.jspecify.annotations.NullMarked;
