package dev.semel.vsr.recovery;

import dev.semel.base.Interval;
import dev.semel.vsr.log.Divergence;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.message.Message.Diverged;
import dev.semel.vsr.state.ReplicaState;
import dev.semel.vsr.state.ReplicaTimeouts;
import dev.semel.vsr.state.Role;
import org.jspecify.annotations.Nullable;

/**
 * A replica that knows of a lost commit. Either log would break a promise, so it takes part in
 * nothing, and keeps telling the other members why.
 */
public final class Stopped implements Role {
  private final ReplicaState state;
  private final Divergence proof;
  private final Interval repeats = new Interval(ReplicaTimeouts.COMPARE_NANOS);

  public Stopped(ReplicaState state, Divergence proof) {
    this.state = state;
    this.proof = proof;
  }

  /** Answers a replica that shows its commit point, and that as a non-member hears no broadcast. */
  public void tell(Member other) {
    state.host.send(other, new Diverged(state.view(), proof));
  }

  @Override
  public void proceed() {
    if (repeats.take(state.now())) {
      state.broadcast(new Diverged(state.view(), proof));
    }
  }

  @Override
  public @Nullable String viewChangeReason() {
    return null;
  }
}
