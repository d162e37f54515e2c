package dev.semel.engine.command;

import dev.semel.primary.state.PendingState;
import dev.semel.primary.state.RowRef;

/** Ends a run that must start afresh at a {@linkplain PendingState#newSignal signal}. */
final class Parked extends RuntimeException {
  private static final long serialVersionUID = 1;

  final transient RowRef signal;

  Parked(RowRef signal) {
    super(null, null, false, false);
    this.signal = signal;
  }
}
