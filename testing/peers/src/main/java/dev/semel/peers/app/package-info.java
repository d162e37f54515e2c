/**
 * What both peers share: Larkfield's handlers run over a plain record store, and an outbox. They
 * borrow Semel's HTTP API, JSON binding and HTTP/2 sender, and nothing of its engine or log.
 */
@NullMarked
package dev.semel.peers.app;

import org.jspecify.annotations.NullMarked;
