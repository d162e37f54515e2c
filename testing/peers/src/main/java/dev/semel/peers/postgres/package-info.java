/** Larkfield with a batched transactional outbox on replicated PostgreSQL. */
@NullMarked
package dev.semel.peers.postgres;

import org.jspecify.annotations.NullMarked;
