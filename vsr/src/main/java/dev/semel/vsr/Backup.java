package dev.semel.vsr;

import dev.semel.vsr.Message.Gap;
import dev.semel.vsr.Message.Prepare;
import dev.semel.vsr.Message.PrepareOk;
import dev.semel.vsr.Message.Probe;
import dev.semel.vsr.Message.Standing;
import dev.semel.vsr.ReplicaHost.Health;
import org.jspecify.annotations.Nullable;

/** Normal operation at a backup: take the primary's entries, and acknowledge them once durable. */
final class Backup implements Role {
  private final Seat seat;

  /** This log is known to match the primary's up to here. */
  private long matchedOp;

  private long primaryCommit;
  private long acknowledgedOp;
  private long round;
  private long echoedRound;
  private long gapRound;
  private long heardNanos;

  /** When the group last committed, had nothing to commit, or had slow disks to blame. */
  private long progressNanos;

  private final long nonce;
  private final Cadence probes = new Cadence(Timeouts.RESEND_NANOS);

  /**
   * The primary has answered this boot, and so has found on this disk all that it was ever told is
   * there. A copy cannot go by prepares alone, which may be older than its boot.
   */
  private boolean primaryAnswered;

  /** The nonce is for a copy's probes of its primary, and differs from boot to boot. */
  Backup(Seat seat, long nonce) {
    this.seat = seat;
    this.nonce = nonce;
    progressNanos = seat.now();
  }

  void onPrepare(Prepare prepare) {
    ReplicaLog log = seat.log;
    heardNanos = seat.now();
    round = Math.max(round, prepare.round());
    if (log.holds(prepare.previousOp(), prepare.previousStamp())) {
      boolean taken = seat.host.hasRoom() && log.adopt(prepare.entries());
      matchedOp =
          Math.max(matchedOp, prepare.previousOp() + (taken ? prepare.entries().size() : 0));
    } else if (prepare.round() > gapRound && seat.isViewDurable() && seat.host.hasRoom()) {
      // One report a round: every prepare still in flight behind a lost one shows the same gap.
      gapRound = prepare.round();
      seat.host.send(seat.primary(), new Gap(seat.view(), log.end(matchedOp), gapRound));
    }
    primaryCommit = Math.max(primaryCommit, prepare.commit());
    long commit = Math.min(primaryCommit, matchedOp);
    if (commit > log.commit()) {
      log.commitTo(commit);
      progressNanos = heardNanos;
    }
    proceed();
  }

  void onStanding(Member from, Standing standing) {
    primaryAnswered |= standing.nonce() == nonce && from.equals(seat.primary());
  }

  boolean isBehind() {
    return primaryCommit - seat.log.commit() > ReplicaLog.FAR_BEHIND_OPS;
  }

  long heardNanos() {
    return heardNanos;
  }

  @Override
  public void proceed() {
    long op = Math.min(matchedOp, seat.log.durableOp());
    if (seat.isViewDurable() && (op > acknowledgedOp || round > echoedRound)) {
      acknowledgedOp = op;
      echoedRound = round;
      seat.host.send(seat.primary(), new PrepareOk(seat.view(), op, round));
    }
    if (seat.isCopy() && !primaryAnswered) {
      if (probes.take(seat.now())) {
        seat.host.send(seat.primary(), new Probe(seat.view(), nonce));
      }
    } else if (isCaughtUp()) {
      seat.onCaughtUp();
    }
  }

  /** Whether this log holds all that the primary has committed, in a view that goes on. */
  private boolean isCaughtUp() {
    ReplicaLog log = seat.log;
    return matchedOp >= primaryCommit
        && Members.epochOf(seat.view()) == log.members().epoch()
        && seat.hasViewCommitted();
  }

  @Override
  public @Nullable String complaint() {
    long now = seat.now();
    if (!seat.looksAtLeast(Health.SLOW_DISK, seat.primary())) {
      return "the primary's node is down or cut off";
    }
    if (now - heardNanos > Timeouts.SILENCE_NANOS) {
      return "the primary is silent";
    }
    if (matchedOp <= seat.log.commit() || !seat.majorityLooksAtLeast(Health.UNFIT)) {
      progressNanos = now;
    }
    return now - progressNanos > Timeouts.STALL_NANOS ? "nothing commits" : null;
  }
}
