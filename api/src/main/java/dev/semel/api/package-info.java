/**
 * What an application compiles against. Start at {@link dev.semel.api.Application}.
 *
 * <p>Values cross this interface as JSON: inputs, replies, records and effect bodies are Java
 * records (or strings, numbers, lists and maps) that Semel binds. Wherever a value is expected, a
 * {@code byte[]} passes through unbound. Semel copies it, so a handler may change or reuse any
 * array that it gives or is given.
 *
 * <p>Depends on nothing.
 */
@NullMarked
package dev.semel.api;

import org.jspecify.annotations.NullMarked;
