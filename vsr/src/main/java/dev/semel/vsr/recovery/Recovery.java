package dev.semel.vsr.recovery;

import dev.semel.base.Interval;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.message.Message.RecoveryRequest;
import dev.semel.vsr.message.Message.RecoveryResponse;
import dev.semel.vsr.state.ReplicaState;
import dev.semel.vsr.state.ReplicaTimeouts;
import dev.semel.vsr.state.Role;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A replica that has just booted. Its disk may be an old copy, so it promises nothing until its
 * peers have had the chance to say so, and to report views that it may have forgotten.
 */
public final class Recovery implements Role {
  private final ReplicaState state;
  private final long nonce;
  private final Interval probes = new Interval(ReplicaTimeouts.RESEND_NANOS);
  private final Set<Member> answered = new HashSet<>();

  /** Those that have answered and are not copies. A majority of them knows every view. */
  private final Set<Member> originals = new HashSet<>();

  private long highestView;

  /** When the rest have had their time, counted from the moment that a majority had answered. */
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
    highestView = Math.max(highestView, response.view());
    note(from, response.copy());
  }

  public boolean isDone() {
    boolean allAnswered = answered.size() == state.members().size();
    return !state.votes()
        || (originals.size() >= state.members().majority() && allAnswered)
        || state.now() >= graceEndNanos;
  }

  public long highestView() {
    return highestView;
  }

  @Override
  public void proceed() {
    // A newcomer that asked would be told that it is no member, and give its snapshot up.
    if (state.votes() && probes.take(state.now())) {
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

  private void note(Member member, boolean copy) {
    answered.add(member);
    if (!copy && originals.add(member) && originals.size() == state.members().majority()) {
      graceEndNanos = state.now() + state.settings.graceNanos();
    }
  }
}
