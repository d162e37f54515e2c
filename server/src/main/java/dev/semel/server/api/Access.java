package dev.semel.server.api;

/** Who may use a route, when the cluster has tokens. Each token also does what those above do. */
public enum Access {
  OPEN,
  /** Status and metrics, which show no record and change nothing. */
  MONITOR,
  /** Commands and queries. */
  CLIENT,
  OPERATOR
}
