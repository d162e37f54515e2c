package dev.semel.vsr.recovery;

import dev.semel.base.Interval;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import dev.semel.vsr.message.Message.RecoveryRequest;
import dev.semel.vsr.message.Message.RecoveryResponse;
import dev.semel.vsr.state.ReplicaState;
import dev.semel.vsr.state.ReplicaTimeouts;
import dev.semel.vsr.state.Role;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A replica that has just booted. Its disk may have been rolled back, so it promises nothing until
 * its peers have had the chance to detect that, and to report views that it may have forgotten.
 */
public final class Recovery implements Role {
  private final ReplicaState state;
  private final long nonce;
  private final Interval recoveryRequests = new Interval(ReplicaTimeouts.RESEND_NANOS);
  private final Set<Member> answered = new HashSet<>();

  /**
   * The members that have answered and do not run on copied files. Any majority of them knows the
   * highest view.
   */
  private final Set<Member> originals = new HashSet<>();

  private long highestView;

  /** When to stop waiting for the remaining members. It is set once a majority has answered. */
  private long graceEndNanos = Long.MAX_VALUE;

  /** The nonce differs from boot to boot, so that an answer to an earlier boot does not count. */
  public Recovery(ReplicaState state, long nonce) {
    this.state = state;
    this.nonce = nonce;
    highestView = state.view();
    note(state.self, state.isCopy());
  }

  public void onRecoveryResponse(Member from, RecoveryResponse response) {
    if (response.nonce() != nonce || !state.members().contains(from)) {
      return;
    }
    // A peer still in an earlier epoch has promised nothing in this one, which is an answer too.
    if (Members.epochOf(response.view()) == state.members().epoch()) {
      highestView = Math.max(highestView, response.view());
    }
    note(from, response.copy());
  }

  /** A majority of copies never gets past this, since nothing tells a move from a rollback. */
  public boolean isDone() {
    return !state.votes()
        || (haveAllAnswered() && originals.size() >= state.members().majority())
        || state.now() >= graceEndNanos;
  }

  public long highestView() {
    return highestView;
  }

  @Override
  public void proceed() {
    // A learner does not ask, because it would be told that it is not a member and would drop its
    // snapshot.
    if (state.votes() && recoveryRequests.take(state.now())) {
      for (Member member : state.members().slots()) {

        if (!originals.contains(member) && !member.equals(state.self)) {
          state.host.send(member, new RecoveryRequest(state.view(), nonce));
        }
      }
    }
  }

  @Override
  public @Nullable String viewChangeReason() {
    return null;
  }

  private boolean haveAllAnswered() {
    return answered.size() == state.members().size();
  }

  private void note(Member member, boolean copy) {
    answered.add(member);
    if (!copy && originals.add(member) && originals.size() == state.members().majority()) {
      graceEndNanos = state.now() + state.settings.graceNanos();
    }
  }
}
