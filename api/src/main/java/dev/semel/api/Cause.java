package dev.semel.api;

/** What has made a handler run. */
public enum Cause {
  /** A request to the HTTP API. */
  CLIENT,
  /** A webhook's event. */
  EVENT,
  TIMER,
  MESSAGE,
  /** The answer to one of this key's effects. */
  OUTCOME
}
