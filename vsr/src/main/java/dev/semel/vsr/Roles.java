package dev.semel.vsr;

import dev.semel.vsr.commit.Backup;
import dev.semel.vsr.commit.Primary;
import dev.semel.vsr.log.Divergence;
import dev.semel.vsr.log.Entry;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Provenance;
import dev.semel.vsr.message.Message.HigherView;
import dev.semel.vsr.port.ReplicaEvent;
import dev.semel.vsr.recovery.Recovery;
import dev.semel.vsr.recovery.Stopped;
import dev.semel.vsr.state.ReplicaLog;
import dev.semel.vsr.state.ReplicaState;
import dev.semel.vsr.state.Role;
import dev.semel.vsr.viewchange.NewPrimary;
import dev.semel.vsr.viewchange.PreVotes;
import dev.semel.vsr.viewchange.ViewChange;
import org.jspecify.annotations.Nullable;

/**
 * Holds a replica's current {@link Role}, and makes every move from one role to the next:
 *
 * <pre>
 * boot → Recovery → ViewChange → Backup or Primary
 *                       ↑______________|  a higher view, or a new epoch
 * </pre>
 *
 * <p>Any role ends in {@link Stopped} if a lost commit is proved.
 */
final class Roles {
  /**
   * How many views to skip when the disks may have forgotten some. If a view number were used
   * twice, entries of two different logs would have the same op and view, and nothing could tell
   * them apart.
   */
  private static final int FORGOTTEN_VIEWS = 1 << 14;

  private final ReplicaState state;
  private final ReplicaLog log;
  private final long bootNonce;

  private Role role;
  private PreVotes preVotes;

  /**
   * The view adopted at boot. Until the log holds an entry of a later view of its epoch, this
   * replica's view-change reports say that it has restarted.
   */
  private long bootView;

  /** Views entered since the last one that committed an entry. */
  private int failedViews;

  private long viewEnteredNanos;

  Roles(ReplicaState state, long bootNonce) {
    this.state = state;
    this.bootNonce = bootNonce;
    log = state.log;
    Provenance provenance = state.provenance();
    // A crash may have come between writing an entry or a snapshot, and the view that it implied.
    if (state.viewImpliedByLog() > state.view()) {
      state.enter(state.viewImpliedByLog());
    }
    role = new Recovery(state, bootNonce);
    preVotes = new PreVotes(state);
    viewEnteredNanos = state.now();
    if (provenance.divergence() != null) {
      role = new Stopped(state, provenance.divergence());
    }
  }

  Role current() {
    return role;
  }

  /** The pre-votes that were heard since the current role began. */
  PreVotes preVotes() {
    return preVotes;
  }

  long enteredNanos() {
    return viewEnteredNanos;
  }

  /** The view's primary has sent a prepare, which ends any view change. */
  void followPrimary() {
    if (role instanceof ViewChange) {
      // The backup needs its own nonce. A response that carried the boot's nonce would make a
      // learner retire, because it is not among the members yet.
      role = new Backup(state, ~bootNonce | 2);
    }
  }

  void stopIfProved(@Nullable Divergence proof) {
    if (proof != null) {
      state.setProvenance(state.provenance().stoppedBy(proof));
      become(new Stopped(state, proof));
      state.events.add(new ReplicaEvent.DivergenceProved(proof));
      role.proceed();
    }
  }

  /** Makes any change of role, view or epoch that the last event has made due. */
  void advance() {
    if (role instanceof Stopped) {
      return;
    }
    followLog();
    if (failedViews > 0 && state.hasViewCommitted()) {
      failedViews = 0;
    }
    NewPrimary newPrimary = newPrimary();
    if (newPrimary != null && newPrimary.divergence() != null) {
      stopIfProved(newPrimary.divergence());
      return;
    }
    if (newPrimary != null && newPrimary.isWon()) {
      lead(newPrimary);
    } else if (role instanceof Recovery recovery && recovery.isDone()) {
      state.onRecovered();
      bootView = recovery.highestView();
      if (bootView > state.view()) {
        state.enter(bootView);
      }
      become(new ViewChange(state, /* mayLead= */ false, bootView, failedViews));
    }
    Member successor = role.successor();
    if (successor != null) {
      String reason = role instanceof Primary ? "the primary handed over" : "it has the best log";
      enterView(state.members().nextViewLedBy(successor, state.view()), reason);
      // Sent before the view is durable here, since a slow disk is one reason to hand over.
      state.broadcast(new HigherView(state.view()));
    }
    long wanted = preVotes.outcome();
    if (wanted > state.view()) {
      String viewChangeReason = viewChangeReason();
      // The highest pre-vote may come every time from one replica that misjudges its peers' health.
      // So after several failed views, the members take turns instead.
      long next =
          failedViews >= ViewChange.FAILURES_BEFORE_TAKING_TURNS ? state.view() + 1 : wanted;
      enterView(next, viewChangeReason == null ? "a majority pre-voted for it" : viewChangeReason);
    }
  }

  private void lead(NewPrimary won) {
    long firstUnusedView = Math.max(bootView, state.cutOffView()) + FORGOTTEN_VIEWS;
    if (won.mayHaveForgottenViews() && state.view() < firstUnusedView) {
      long view = state.members().nextViewLedBy(state.self, firstUnusedView);
      enterView(view, "it skips the views that an old disk may have forgotten");
    } else {
      role =
          new Primary(
              state,
              Entry.viewStartBody(won.restsOnRestartedDisks(), won.hasOnlyRestartedReports()));
    }
  }

  /** Enters the epoch or view that the log shows the group to have reached. */
  void followLog() {
    long view = state.viewImpliedByLog();
    if (view <= state.view()) {
      return;
    }
    // A non-voter has skipped recovery, and must go through it before its first vote.
    if (role instanceof Recovery || !state.votes()) {
      state.enter(view);
      become(new Recovery(state, bootNonce));
    } else {
      boolean newEpoch = log.members().epoch() > state.members().epoch();
      enterView(view, newEpoch ? "the members changed" : "the log holds its entries");
    }
  }

  void enterView(long view, String reason) {
    state.enter(view);
    state.events.add(new ReplicaEvent.ViewEntered(state.primary(), reason));
    // If the log holds an entry of this view, the view has had a primary and must not get another.
    become(new ViewChange(state, log.lastView() < view, bootView, failedViews++));
  }

  /**
   * Drops the current role, and what it knew about this view, before a snapshot or a later epoch's
   * entries change the log.
   */
  void stepDown() {
    if (!(role instanceof Recovery || role instanceof Stopped)) {
      become(new ViewChange(state, /* mayLead= */ false, bootView, failedViews));
    }
  }

  @Nullable NewPrimary newPrimary() {
    return role instanceof ViewChange change ? change.newPrimary() : null;
  }

  private void become(Role next) {
    if (role instanceof Primary primaryRole) {
      primaryRole.end();
    }
    role = next;
    preVotes = new PreVotes(state);
    viewEnteredNanos = state.now();
  }

  @Nullable String viewChangeReason() {
    String viewChangeReason = role.viewChangeReason();
    boolean resigned = !state.primary().equals(state.self) && preVotes.includes(state.primary());
    return viewChangeReason == null && resigned ? "the primary resigned" : viewChangeReason;
  }
}
