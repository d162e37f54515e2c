package dev.semel.vsr;

import dev.semel.vsr.Message.Diverged;
import org.jspecify.annotations.Nullable;

/**
 * A replica that knows of a lost commit. Either log would break a promise, so it takes part in
 * nothing until an operator has chosen one, and keeps telling the other members why.
 */
final class Stopped implements Role {
  private final Seat seat;
  private final Divergence proof;
  private final Cadence repeats = new Cadence(Timeouts.COMPARE_NANOS);

  Stopped(Seat seat, Divergence proof) {
    this.seat = seat;
    this.proof = proof;
  }

  @Override
  public void proceed() {
    if (repeats.take(seat.now())) {
      seat.broadcast(new Diverged(seat.view(), proof));
    }
  }

  @Override
  public @Nullable String complaint() {
    return null;
  }
}
