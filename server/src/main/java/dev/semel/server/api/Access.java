package dev.semel.server.api;

/**
 * What a route does, and so which right it needs when the cluster has tokens. {@link Caller} says
 * who has each.
 */
public enum Access {
  OPEN("nothing"),
  /** Status and metrics, which show no record and change nothing. */
  MONITOR("monitor"),
  /** The feed of records. */
  FEED("export"),
  /** The cluster's map, by which a caller finds primaries. */
  CLIENT("the client token, or any named one"),
  RUN("run"),
  QUERY("query"),
  /** Looking at records, and at the calls, timers and messages that wait. */
  SHOW("show"),
  /** Changing the fate of calls, timers and messages. */
  REPAIR("repair"),
  /** Reading jars and their settings. */
  DOWNLOAD("deploy"),
  /** Storing a jar, which runs none of it. */
  UPLOAD("deploy"),
  DEPLOY("deploy"),
  /** What nodes tell each other over HTTP, such as that a stuck run has ended. */
  NODE("the node token"),
  /** Changing the nodes, the archive and holds. */
  OPERATOR("admin");

  /** The right's first word in the cluster file, or else the token that is needed. */
  final String word;

  Access(String word) {
    this.word = word;
  }

  /** Whether a right can be limited to one application. */
  boolean isByApp() {
    return this == FEED || this == SHOW || isByHandler();
  }

  /** Whether a right can be limited to one handler. */
  boolean isByHandler() {
    return this == RUN || this == QUERY;
  }
}
