package dev.semel.outbox.limit;

/** What a queue wants a permit for. While calls are slowed, each gets more than the next. */
public enum Priority {
  /** An effect that has only just been emitted. */
  NEW_EFFECTS,
  BACKLOG,
  /** A backlog that fails wherever it has been tried. */
  FAILING
}
