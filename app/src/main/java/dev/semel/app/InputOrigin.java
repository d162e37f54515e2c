package dev.semel.app;

/** A run that knows who wrote its input. */
interface InputOrigin {
  /** Whether a handler did, for a timer or a message. */
  boolean isInputCarried();
}
