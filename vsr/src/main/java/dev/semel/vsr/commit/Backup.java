package dev.semel.vsr.commit;

import dev.semel.base.Interval;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import dev.semel.vsr.message.Message.Prepare;
import dev.semel.vsr.message.Message.PrepareNack;
import dev.semel.vsr.message.Message.PrepareOk;
import dev.semel.vsr.message.Message.RecoveryRequest;
import dev.semel.vsr.message.Message.RecoveryResponse;
import dev.semel.vsr.port.ReplicaHost.Health;
import dev.semel.vsr.state.ReplicaLog;
import dev.semel.vsr.state.ReplicaState;
import dev.semel.vsr.state.ReplicaTimeouts;
import dev.semel.vsr.state.Role;
import org.jspecify.annotations.Nullable;

/** Normal operation at a backup: take the primary's entries, and acknowledge them once durable. */
public final class Backup implements Role {
  private final ReplicaState state;

  /** This log is known to match the primary's up to here. */
  private long matchedOp;

  private long primaryCommit;
  private long acknowledgedOp;
  private long round;
  private long echoedRound;
  private long nackRound;
  private long heardNanos;

  /** When the group last committed, had nothing to commit, or had slow disks to blame. */
  private long progressNanos;

  private final long nonce;
  private final Interval probes = new Interval(ReplicaTimeouts.RESEND_NANOS);

  /**
   * The primary has answered this boot, and so has found on this disk all that it was ever told is
   * there. A copy cannot go by prepares alone, which may be older than its boot.
   */
  private boolean primaryAnswered;

  /** The nonce is for a copy's probes of its primary, and differs from boot to boot. */
  public Backup(ReplicaState state, long nonce) {
    this.state = state;
    this.nonce = nonce;
    progressNanos = state.now();
  }

  public void onPrepare(Prepare prepare) {
    ReplicaLog log = state.log;
    heardNanos = state.now();
    round = Math.max(round, prepare.round());
    if (log.holds(prepare.previousOp(), prepare.previousView())) {
      boolean taken = state.host.hasRoom() && log.adopt(prepare.entries());
      matchedOp =
          Math.max(matchedOp, prepare.previousOp() + (taken ? prepare.entries().size() : 0));
    } else if (prepare.round() > nackRound && state.isViewDurable() && state.host.hasRoom()) {
      // One report a round: every prepare still in flight behind a lost one shows the same gap.
      nackRound = prepare.round();
      state.host.send(
          state.primary(), new PrepareNack(state.view(), log.end(matchedOp), nackRound));
    }
    primaryCommit = Math.max(primaryCommit, prepare.commit());
    long commit = Math.min(primaryCommit, matchedOp);
    if (commit > log.commit()) {
      log.commitTo(commit);
      progressNanos = heardNanos;
    }
    proceed();
  }

  public void onRecoveryResponse(Member from, RecoveryResponse response) {
    primaryAnswered |= response.nonce() == nonce && from.equals(state.primary());
  }

  public boolean isBehind() {
    return primaryCommit - state.log.commit() > ReplicaLog.FAR_BEHIND_OPS;
  }

  public long heardNanos() {
    return heardNanos;
  }

  @Override
  public void proceed() {
    long op = Math.min(matchedOp, state.log.durableOp());
    if (state.isViewDurable() && (op > acknowledgedOp || round > echoedRound)) {
      acknowledgedOp = op;
      echoedRound = round;
      state.host.send(state.primary(), new PrepareOk(state.view(), op, round));
    }
    if (state.isCopy() && !primaryAnswered) {
      if (probes.take(state.now())) {
        state.host.send(state.primary(), new RecoveryRequest(state.view(), nonce));
      }
    } else if (isCaughtUp()) {
      state.onCaughtUp();
    }
  }

  /** Whether this log holds all that the primary has committed, in a view that goes on. */
  private boolean isCaughtUp() {
    ReplicaLog log = state.log;
    return matchedOp >= primaryCommit
        && Members.epochOf(state.view()) == log.members().epoch()
        && state.hasViewCommitted();
  }

  @Override
  public @Nullable String viewChangeReason() {
    long now = state.now();
    if (!state.looksAtLeast(Health.SLOW_DISK, state.primary())) {
      return "the primary's node is down or cut off";
    }
    if (now - heardNanos > ReplicaTimeouts.SILENCE_NANOS) {
      return "the primary is silent";
    }
    if (matchedOp <= state.log.commit() || !state.majorityLooksAtLeast(Health.UNFIT)) {
      progressNanos = now;
    }
    return now - progressNanos > ReplicaTimeouts.STALL_NANOS ? "nothing commits" : null;
  }
}
