package dev.semel.server.api;

/**
 * Who may use a route, when the cluster has tokens. Each level includes the levels that are listed
 * before it, but only {@link #OPERATOR} includes {@link #FEED}.
 */
public enum Access {
  OPEN,
  /** Status and metrics, which show no record and change nothing. */
  MONITOR,
  /** The feed of all records. */
  FEED,
  /** Commands and queries. */
  CLIENT,
  /** What nodes tell each other over HTTP, such as that a stuck run has ended. */
  NODE,
  OPERATOR;

  boolean includes(Access other) {
    return other == FEED ? this == FEED || this == OPERATOR : compareTo(other) >= 0;
  }
}
