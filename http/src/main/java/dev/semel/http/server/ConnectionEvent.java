package dev.semel.http.server;

/** What a server asks of a connection, by passing it down the pipeline. */
enum ConnectionEvent {
  /** Finish the requests in hand, take no more, and close. */
  DRAIN,

  /** Memory is short: refuse the requests and drop the responses that have stalled. */
  DROP_STALLED,

  /** There are too many connections, and this one is about to be closed: tell the client. */
  EVICT
}
