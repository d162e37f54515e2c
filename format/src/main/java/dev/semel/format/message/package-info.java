/**
 * The rows of messages between keys, at the group that sends them and at the one that runs them.
 */
@NullMarked
package dev.semel.format.message;

import org.jspecify.annotations.NullMarked;
