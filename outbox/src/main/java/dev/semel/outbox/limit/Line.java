package dev.semel.outbox.limit;

/** The kinds of effect that wait apart for calls. Each has a fixed share of them. */
public enum Line {
  /** Emitted lately, and not tried yet. */
  NEW,
  /** Not tried yet, and inherited, read from the store, or passed by many newer effects. */
  BACKLOG,
  RETRY
}
