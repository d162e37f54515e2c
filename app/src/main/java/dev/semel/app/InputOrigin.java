package dev.semel.app;

import org.jspecify.annotations.Nullable;

/** A run that knows who wrote its input. */
interface InputOrigin {
  /** Whether a handler did, for a timer or a message. */
  boolean isInputCarried();

  /** The input, if its JSON has only one meaning under every rule of binding; or null. */
  <I> @Nullable I ordinaryInput(Class<I> type);
}
