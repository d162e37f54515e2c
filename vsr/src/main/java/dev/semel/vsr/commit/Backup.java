package dev.semel.vsr.commit;

import dev.semel.base.Interval;
import dev.semel.vsr.log.Entry;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import dev.semel.vsr.message.Message.Prepare;
import dev.semel.vsr.message.Message.PrepareNack;
import dev.semel.vsr.message.Message.PrepareOk;
import dev.semel.vsr.message.Message.RecoveryRequest;
import dev.semel.vsr.message.Message.RecoveryResponse;
import dev.semel.vsr.message.Message.Sleep;
import dev.semel.vsr.port.ReplicaHost.Health;
import dev.semel.vsr.state.ReplicaLog;
import dev.semel.vsr.state.ReplicaState;
import dev.semel.vsr.state.ReplicaTimeouts;
import dev.semel.vsr.state.Role;
import java.util.List;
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

  /** The primary's last notice of a sleep. A later round or entry has ended that sleep. */
  private @Nullable Sleep sleep;

  /**
   * The last time that the group committed, had nothing to commit, or had too many slow disks to
   * commit. A stall is measured from here.
   */
  private long progressNanos;

  private final long nonce;
  private final Interval recoveryRequests = new Interval(ReplicaTimeouts.RESEND_NANOS);

  /**
   * Whether the primary has answered a recovery request of this boot, which shows that its node
   * found no rollback of this disk. A replica on copied files cannot conclude that from prepares,
   * which may have been sent before it booted.
   */
  private boolean primaryAnswered;

  /**
   * The nonce goes in the recovery requests that a replica on copied files sends to its primary. It
   * differs from boot to boot.
   */
  public Backup(ReplicaState state, long nonce) {
    this.state = state;
    this.nonce = nonce;
    progressNanos = state.now();
  }

  public void onPrepare(Prepare prepare) {
    ReplicaLog log = state.log;
    heardNanos = state.now();
    // A sleeping backup has had no ticks to note that there was nothing to commit.
    progressNanos = matchedOp <= log.commit() ? heardNanos : progressNanos;
    round = Math.max(round, prepare.round());
    boolean hasRoom = state.host.hasRoomFor(log.members(), prepare.entries());
    if (log.holds(prepare.previousOp(), prepare.previousView(), prepare.previousHash())) {
      List<Entry> entries = hasRoom ? prepare.entries() : thoseThatSettleTheTail(prepare.entries());
      log.adopt(entries);
      matchedOp = Math.max(matchedOp, prepare.previousOp() + entries.size());
    } else if (prepare.round() > nackRound
        && state.isViewDurable()
        && (hasRoom || log.lastOp() > Math.max(matchedOp, log.commit()))) {
      // Send one nack a round, because every prepare in flight behind a lost one shows the same
      // gap.
      nackRound = prepare.round();
      state.host.send(
          state.primary(), new PrepareNack(state.view(), log.end(matchedOp), nackRound));
    }
    primaryCommit = Math.max(primaryCommit, prepare.commit());
    long commit = Math.min(primaryCommit, matchedOp);
    if (commit > log.commit()) {
      log.commitTo(commit);
      progressNanos = heardNanos;
      // A prepare alone may come from a primary that is cut off too, but a commit takes a majority.
      if (isCaughtUp()) {
        state.onInTouch();
      }
    }
    proceed();
  }

  /**
   * Entries of an earlier view hold their memory until they commit or are replaced, and may be the
   * very reason why there is no room. So a backup still takes those that confirm them, and the
   * first that replaces one.
   */
  private List<Entry> thoseThatSettleTheTail(List<Entry> entries) {
    int count = 0;
    while (count < entries.size() && entries.get(count).op() <= state.log.lastOp()) {
      Entry entry = entries.get(count++);
      if (!state.log.holds(entry.op(), entry.view(), entry.hash())) {
        break;
      }
    }
    return entries.subList(0, count);
  }

  public void onSleep(Sleep notice) {
    if (notice.round() >= round) {
      sleep = notice;
    }
  }

  /**
   * Whether this backup needs no ticks until a message comes, or a pulse or a heartbeat does not.
   */
  public boolean maySleep() {
    return primarySleeps()
        && !state.isCopy()
        && state.host.nanosSincePulse(state.primary()) < ReplicaTimeouts.LOST_PULSE_NANOS;
  }

  private boolean primarySleeps() {
    return sleep != null
        && sleep.round() == round
        && sleep.op() == matchedOp
        && state.now() - heardNanos < ReplicaTimeouts.SLEEPING_SILENCE_NANOS;
  }

  public void onRecoveryResponse(Member from, RecoveryResponse response) {
    primaryAnswered |= response.nonce() == nonce && from.equals(state.primary());
  }

  public boolean isBehind() {
    return primaryCommit - state.log.commit() > ReplicaLog.FAR_BEHIND_OPS;
  }

  /** Whether the primary has committed any entry that this log is not known to hold. */
  public boolean lacksCommits() {
    return matchedOp < primaryCommit;
  }

  public long heardNanos() {
    return heardNanos;
  }

  @Override
  public void proceed() {
    long op = Math.min(matchedOp, state.log.durableOp());
    if (state.isViewDurable() && (op > acknowledgedOp || isEchoDue(op))) {
      long wallMillis = round > echoedRound ? state.host.wallMillis() : PrepareOk.NO_CLOCK;
      acknowledgedOp = op;
      echoedRound = round;
      state.host.send(state.primary(), new PrepareOk(state.view(), op, round, wallMillis));
    }
    if (state.isCopy() && !primaryAnswered) {
      if (recoveryRequests.take(state.now())) {
        state.host.send(state.primary(), new RecoveryRequest(state.view(), nonce));
      }
    } else if (isCaughtUp()) {
      state.onCaughtUp();
    }
  }

  /**
   * One round's echo waits for an acknowledgement that is coming anyway, which saves a frame. If
   * the disk is slow the primary soon starts another round, and that is answered at once.
   */
  private boolean isEchoDue(long durableOp) {
    return round > echoedRound + (durableOp < matchedOp ? 1 : 0);
  }

  /**
   * Whether this log holds all that the primary has committed, and no reconfiguration has ended the
   * view's epoch.
   */
  private boolean isCaughtUp() {
    ReplicaLog log = state.log;
    return !lacksCommits()
        && Members.epochOf(state.view()) == log.members().epoch()
        && state.hasViewCommitted();
  }

  @Override
  public @Nullable String viewChangeReason() {
    long now = state.now();
    if (!state.looksAtLeast(Health.SLOW_DISK, state.primary())) {
      return "the primary's node is down or cut off";
    }
    long silenceNanos =
        primarySleeps() ? state.host.nanosSincePulse(state.primary()) : now - heardNanos;
    if (silenceNanos > ReplicaTimeouts.SILENCE_NANOS) {
      return "the primary is silent";
    }
    if (matchedOp <= state.log.commit() || !state.majorityLooksAtLeast(Health.CANNOT_LEAD)) {
      progressNanos = now;
    }
    return now - progressNanos > ReplicaTimeouts.STALL_NANOS ? "nothing commits" : null;
  }
}
