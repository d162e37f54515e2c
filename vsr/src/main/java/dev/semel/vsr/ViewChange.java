package dev.semel.vsr;

import dev.semel.vsr.Message.Abstain;
import dev.semel.vsr.Message.Announce;
import dev.semel.vsr.Message.DoViewChange;
import dev.semel.vsr.ReplicaHost.Health;
import org.jspecify.annotations.Nullable;

/** A replica that has entered a view and waits for its primary, or is trying to become it. */
final class ViewChange implements Role {
  private final Seat seat;
  private final long bootView;
  private final long patienceNanos;
  private final Cadence repeats = new Cadence(Timeouts.RESEND_NANOS);

  /** Present only at the view's primary, and only if it cannot have led this view before. */
  private final @Nullable Candidacy candidacy;

  /** A bit for each slot that is known to have entered the view durably. */
  private int announced;

  private long deadlineNanos = Long.MAX_VALUE;

  /**
   * @param bootView the view that the replica adopted when it booted
   * @param failures view changes in a row that found no primary
   */
  ViewChange(Seat seat, boolean mayLead, long bootView, int failures) {
    this.seat = seat;
    this.bootView = bootView;
    patienceNanos = Timeouts.VIEW_CHANGE_NANOS << Math.min(failures, 2);
    boolean lastResort = failures >= Replica.FAILURES_BEFORE_TAKING_TURNS;
    candidacy =
        mayLead && !seat.isCopy() && seat.primary().equals(seat.self)
            ? new Candidacy(seat, lastResort)
            : null;
  }

  @Override
  public @Nullable Candidacy candidacy() {
    return candidacy;
  }

  void onAnnounce(Announce announce) {
    boolean hadMajority = majorityHasAnnounced();
    announced |= announce.slots();
    if (!hadMajority && majorityHasAnnounced()) {
      repeats.expedite();
    }
    proceed();
  }

  @Override
  public void proceed() {
    ReplicaLog log = seat.log;
    // A report describes only what a crash cannot take back.
    boolean durable = seat.isViewDurable() && log.durableOp() == log.lastOp();
    if (seat.isCopy()) {
      if (seat.votes() && !seat.primary().equals(seat.self) && repeats.take(seat.now())) {
        seat.host.send(seat.primary(), new Abstain(seat.view()));
      }
    } else if (seat.votes() && durable && repeats.take(seat.now())) {
      deadlineNanos = Math.min(deadlineNanos, seat.now() + patienceNanos);
      announced |= 1 << seat.members().slots().indexOf(seat.self);
      seat.broadcast(new Announce(seat.view(), announced));
      // Once a majority remembers the view, even a rolled-back disk will be told of it at boot.
      if (majorityHasAnnounced()) {
        report();
      }
    }
    if (candidacy != null) {
      candidacy.proceed();
    }
  }

  @Override
  public @Nullable String complaint() {
    if (seat.primary().equals(seat.self) && candidacy == null) {
      return "the primary restarted or fell behind";
    }
    if (!seat.looksAtLeast(Health.SLOW_DISK, seat.primary())) {
      return "the new primary's node is down";
    }
    return seat.now() >= deadlineNanos ? "the view change did not finish" : null;
  }

  @Override
  public @Nullable Member successor() {
    return candidacy == null ? null : candidacy.betterPrimary();
  }

  private void report() {
    ReplicaLog log = seat.log;
    DoViewChange report =
        new DoViewChange(
            seat.view(),
            log.lastOp(),
            log.lastStamp(),
            log.lastStamp() <= bootView,
            seat.vouches(),
            seat.pendingRestoreView());
    if (candidacy != null) {
      candidacy.onReport(seat.self, report);
    } else if (!seat.primary().equals(seat.self)) {
      seat.host.send(seat.primary(), report);
    }
  }

  private boolean majorityHasAnnounced() {
    return Integer.bitCount(announced) >= seat.members().majority();
  }
}
