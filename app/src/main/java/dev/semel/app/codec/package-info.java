/**
 * Writes the closed set of types that a handler may store. Each class is vetted once, and becomes a
 * tree of {@link dev.semel.app.codec.ValueCodec}s, so that a write need not be read back.
 */
@NullMarked
package dev.semel.app.codec;

import org.jspecify.annotations.NullMarked;
