package dev.semel.primary.port;

/** How soon a primary's open batch should be sealed. */
public enum Urgency {
  /** No client waits for the batch, so it may wait up to 50 ms to share a frame and a sync. */
  LAZY,
  /** A client waits for the batch, or it is large enough to be worth sending by itself. */
  PROMPT
}
