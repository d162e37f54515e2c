package dev.semel.vsr.recovery;

import dev.semel.base.Interval;
import dev.semel.vsr.log.Members;
import dev.semel.vsr.message.Message.RecoveryRequest;
import dev.semel.vsr.message.Message.RecoveryResponse;
import dev.semel.vsr.state.ReplicaState;
import dev.semel.vsr.state.ReplicaTimeouts;

/** Finds out when a replica that is not a member may drop its copy of the group. */
public final class Retirement {
  private final ReplicaState state;
  private final long bootNonce;
  private final Interval requests = new Interval(ReplicaTimeouts.NON_VOTER_NANOS / 4);

  public Retirement(ReplicaState state, long bootNonce) {
    this.state = state;
    this.bootNonce = bootNonce;
  }

  /**
   * Asks the members about the group, if this non-voter has not heard from a primary for a while.
   *
   * @param heardNanos when it last heard from one, or else when it entered its view
   */
  public void askIfIdle(long heardNanos) {
    if (state.now() - heardNanos > ReplicaTimeouts.NON_VOTER_NANOS && requests.take(state.now())) {
      state.broadcast(new RecoveryRequest(state.view(), bootNonce));
    }
  }

  /** Whether the response shows that the group has settled on members without this replica. */
  public boolean isGrantedBy(RecoveryResponse response) {
    Members theirs = response.members();
    boolean laterEpoch = theirs.epoch() > state.members().epoch();
    // A learner that is still wanted is not a member of its own epoch either. So a response from
    // the same epoch counts only if it answers this replica's own request.
    boolean asked = theirs.epoch() == state.members().epoch() && response.nonce() == bootNonce;
    // A copy has settled nothing: this replica may hold newer entries that an import needs.
    return (laterEpoch || asked)
        && response.settled()
        && !response.copy()
        && !theirs.contains(state.self);
  }
}
