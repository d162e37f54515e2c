/** Where effects wait for a call, a retry or an operator: in memory, or only in the store. */
@NullMarked
package dev.semel.engine.outbox.backlog;

import org.jspecify.annotations.NullMarked;
