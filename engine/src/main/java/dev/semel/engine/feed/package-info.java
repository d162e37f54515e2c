/**
 * The feed of a group's records: a copy of them all, and every committed change. A primary keeps
 * nothing for a reader.
 */
@NullMarked
package dev.semel.engine.feed;

import org.jspecify.annotations.NullMarked;
