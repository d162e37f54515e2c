package dev.semel.vsr.viewchange;

import dev.semel.base.Interval;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import dev.semel.vsr.message.Message.Abstain;
import dev.semel.vsr.message.Message.Announce;
import dev.semel.vsr.message.Message.CopyReport;
import dev.semel.vsr.message.Message.DoViewChange;
import dev.semel.vsr.port.ReplicaHost.Health;
import dev.semel.vsr.state.ReplicaLog;
import dev.semel.vsr.state.ReplicaState;
import dev.semel.vsr.state.ReplicaTimeouts;
import dev.semel.vsr.state.Role;
import org.jspecify.annotations.Nullable;

/** A replica that has entered a view and waits for its primary, or is trying to become it. */
public final class ViewChange implements Role {
  /** After so many views in a row without a commit, none is skipped: each member gets its turn. */
  public static final int FAILURES_BEFORE_TAKING_TURNS = 3;

  private final ReplicaState state;
  private final long bootView;
  private final long patienceNanos;
  private final Interval repeats = new Interval(ReplicaTimeouts.RESEND_NANOS);

  /** Present only at the view's primary, and only if it cannot have led this view before. */
  private final @Nullable NewPrimary newPrimary;

  /** A bit for each slot that is known to have entered the view durably. */
  private int announced;

  private long deadlineNanos = Long.MAX_VALUE;

  /**
   * @param bootView the view that the replica adopted when it booted
   * @param failures view changes in a row that found no primary
   */
  public ViewChange(ReplicaState state, boolean mayLead, long bootView, int failures) {
    this.state = state;
    this.bootView = bootView;
    patienceNanos = ReplicaTimeouts.VIEW_CHANGE_NANOS << Math.min(failures, 2);
    boolean lastResort = failures >= FAILURES_BEFORE_TAKING_TURNS;
    newPrimary =
        mayLead && !state.isCopy() && state.primary().equals(state.self)
            ? new NewPrimary(state, lastResort)
            : null;
  }

  /** Null unless this replica is trying to become its view's primary. */
  public @Nullable NewPrimary newPrimary() {
    return newPrimary;
  }

  public void onAnnounce(Announce announce) {
    boolean hadMajority = majorityHasAnnounced();
    announced |= announce.slots();
    if (!hadMajority && majorityHasAnnounced()) {
      repeats.expedite();
    }
    proceed();
  }

  @Override
  public void proceed() {
    ReplicaLog log = state.log;
    // Report only a durable view and a durable log, so that a crash cannot undo the report.
    boolean durable = state.isViewDurable() && log.durableOp() == log.lastOp();
    if (state.isCopy()) {
      if (state.votes() && !state.primary().equals(state.self) && repeats.take(state.now())) {
        state.host.send(state.primary(), new Abstain(state.view()));
        // The log may be the only one that holds a commit.
        if (durable && majorityHasAnnounced()) {
          report();
        }
      }
    } else if (state.votes() && durable && repeats.take(state.now())) {
      deadlineNanos = Math.min(deadlineNanos, state.now() + patienceNanos);
      announced |= 1 << state.members().slots().indexOf(state.self);
      state.broadcast(new Announce(state.view(), announced));
      // Report only once a majority has stored the view. Then even a replica whose disk is rolled
      // back learns of the view when it boots.
      if (majorityHasAnnounced()) {
        report();
      }
    }
    if (newPrimary != null) {
      newPrimary.proceed();
    }
  }

  @Override
  public @Nullable String viewChangeReason() {
    if (state.primary().equals(state.self) && newPrimary == null) {
      return "the primary restarted or fell behind";
    }
    if (!state.looksAtLeast(Health.SLOW_DISK, state.primary())) {
      return "the new primary's node is down";
    }
    return state.now() >= deadlineNanos ? "the view change did not finish" : null;
  }

  @Override
  public @Nullable Member successor() {
    return newPrimary == null ? null : newPrimary.betterPrimary();
  }

  /**
   * Recovery learns only of its own epoch's views. One of a later epoch may be from before the
   * boot, so there only catching up with a primary counts.
   */
  private boolean holdsEntryOfANewView() {
    long lastView = state.log.lastView();
    return lastView > bootView
        && (Members.epochOf(lastView) == Members.epochOf(bootView) || state.isWitness());
  }

  private void report() {
    ReplicaLog log = state.log;
    DoViewChange report =
        new DoViewChange(
            state.view(),
            log.lastOp(),
            log.lastView(),
            log.tailHashes(),
            !holdsEntryOfANewView() && !state.isFormerWitness(),
            state.isWitness());
    if (newPrimary != null) {
      newPrimary.onReport(state.self, report);
    } else if (!state.primary().equals(state.self)) {
      state.host.send(state.primary(), state.isCopy() ? new CopyReport(report) : report);
    }
  }

  private boolean majorityHasAnnounced() {
    return Integer.bitCount(announced) >= state.members().majority();
  }
}
