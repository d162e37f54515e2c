package dev.semel.vsr;

import dev.semel.vsr.Message.Gap;
import dev.semel.vsr.Message.Prepare;
import dev.semel.vsr.Message.PrepareOk;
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

  Backup(Seat seat) {
    this.seat = seat;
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
