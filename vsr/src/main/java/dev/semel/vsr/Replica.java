package dev.semel.vsr;

import dev.semel.vsr.Message.Abstain;
import dev.semel.vsr.Message.Announce;
import dev.semel.vsr.Message.CommitPoint;
import dev.semel.vsr.Message.Committed;
import dev.semel.vsr.Message.Diverged;
import dev.semel.vsr.Message.DoViewChange;
import dev.semel.vsr.Message.Entries;
import dev.semel.vsr.Message.Gap;
import dev.semel.vsr.Message.GetCommitted;
import dev.semel.vsr.Message.GetEntries;
import dev.semel.vsr.Message.Prepare;
import dev.semel.vsr.Message.PrepareOk;
import dev.semel.vsr.Message.Probe;
import dev.semel.vsr.Message.Standing;
import dev.semel.vsr.Message.StartViewChange;
import dev.semel.vsr.Message.TakeSnapshot;
import dev.semel.vsr.Message.ViewRose;
import dev.semel.vsr.ReplicaHost.Health;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One replica of one group. It sorts each event by epoch and view, gives it to the current {@link
 * Role}, and makes every move from one role to the next:
 *
 * <pre>
 * boot → Recovery → ViewChange → Backup or Leadership
 *                       ↑______________|  a higher view, or a new epoch
 * </pre>
 *
 * <p>Any role ends in {@link Stopped} if a lost commit is proved.
 */
public final class Replica {
  /** After so many views in a row without a commit, none is skipped: each member gets its turn. */
  static final int FAILURES_BEFORE_TAKING_TURNS = 3;

  /**
   * Views to skip when the disks may have forgotten some. If one were used twice, its two logs
   * would have the same stamps, and nothing could tell them apart.
   */
  private static final int FORGOTTEN_VIEWS = 1 << 14;

  private final Seat seat;
  private final ReplicaLog log;
  private final Answers answers;
  private final DivergenceDetector detector;
  private final long bootNonce;
  private final Cadence fetches = new Cadence(Timeouts.RESEND_NANOS);
  private final Cadence unseatedProbes = new Cadence(Timeouts.UNSEATED_NANOS / 4);

  private Role role;
  private Wishes wishes;

  /** The view adopted at boot. Until the log holds an entry of a later one, reports are flagged. */
  private long bootView;

  /** Views entered since the last one that committed an entry. */
  private int failedViews;

  private long viewEnteredNanos;

  /** The nonce is random, and differs each time that a replica is made. */
  public Replica(
      Member self,
      StoredReplica stored,
      Provenance provenance,
      long nonce,
      ReplicaSettings settings,
      ReplicaHost host) {
    seat = new Seat(self, host, settings, stored, provenance);
    log = seat.log;
    answers = new Answers(seat);
    detector = new DivergenceDetector(seat);
    bootNonce = nonce | 1;
    // A crash may have come between writing an entry or a snapshot, and the view that it implied.
    if (seat.viewImpliedByLog() > seat.view()) {
      seat.enter(seat.viewImpliedByLog());
    }
    role = new Recovery(seat, bootNonce);
    wishes = new Wishes(seat);
    viewEnteredNanos = seat.now();
    if (provenance.divergence() != null) {
      role = new Stopped(seat, provenance.divergence());
    }
  }

  public ReplicaLog log() {
    return log;
  }

  public Members members() {
    return seat.members();
  }

  public long view() {
    return seat.view();
  }

  public Provenance provenance() {
    return seat.provenance();
  }

  /** Whether this replica has restarted, and may hold a view change up for an absent member. */
  public boolean awaitsAbsentMember() {
    return role instanceof ViewChange
        && !seat.vouches()
        && !seat.isRestartWaitOver()
        && members().slots().stream()
            .anyMatch(it -> seat.host.healthOf(it) == Health.DOWN && !seat.host.isReplaced(it));
  }

  /**
   * An operator accepts this log, although it may lack commits. It counts in view changes again,
   * and the group next marks the restore in its log and jumps to {@code restoreView}.
   */
  public void restore(long restoreView) {
    seat.setProvenance(seat.provenance().restoredAt(restoreView));
    become(new Recovery(seat, bootNonce));
    advance();
  }

  public boolean isRecovering() {
    return role instanceof Recovery;
  }

  /** Whether this replica is a backup that lacks much of what its primary has committed. */
  public boolean isBehind() {
    return role instanceof Backup backup && backup.isBehind();
  }

  /** The primary that this replica is or hears from, or null between primaries. */
  public @Nullable Member primary() {
    return role instanceof Backup || role instanceof Leadership ? seat.primary() : null;
  }

  public @Nullable Leadership leadership() {
    return role instanceof Leadership leadership ? leadership : null;
  }

  /** Whether this replica would give {@code other} its entries or its snapshot. */
  public boolean serves(Member other) {
    return (seat.members().contains(other) && !(role instanceof Stopped))
        || (role instanceof Leadership leadership && other.equals(leadership.newcomer()));
  }

  public void onMessage(Member from, Message message) {
    if (role instanceof Stopped) {
      return;
    }
    switch (message) {
      case CommitPoint point -> stopIfProved(detector.onCommitPoint(from, point));
      // News that was sent before an operator chose this log must not stop it again.
      case Diverged news -> stopIfProved(seat.pendingRestoreView() == 0 ? news.proof() : null);
      case Probe probe -> onProbe(from, probe);
      case Standing standing -> onStanding(from, standing);
      case GetCommitted request when serves(from) -> answers.onGetCommitted(from, request);
      case GetCommitted _ -> answers.sendStanding(from, Answers.UNASKED);
      case Committed committed -> onCommitted(from, committed);
      case TakeSnapshot advice -> onTakeSnapshot(from, advice);
      default -> {
        if (admit(from, message)) {
          onMessageInView(from, message);
        }
      }
    }
    advance();
  }

  /** Every write with a ticket up to this one is durable. */
  public void onDurable(long ticket) {
    seat.onDurable(ticket);
    role.proceed();
    advance();
  }

  /** The store has durably reached a checkpoint made from this replica's own log. */
  public void onCheckpoint(Checkpoint checkpoint) {
    Invariant.check(
        checkpoint.op() <= Math.min(log.commit(), log.durableOp()),
        "a checkpoint covers only entries that are committed and durable here");
    log.onCheckpoint(checkpoint);
  }

  /** The store now durably holds another replica's snapshot. */
  public void onSnapshotInstalled(Checkpoint checkpoint) {
    standDown();
    log.onCheckpoint(checkpoint);
    advance();
  }

  /** Sends what a primary has gathered since the last flush. */
  public void flush() {
    if (role instanceof Leadership leadership) {
      leadership.flush();
      advance();
    }
  }

  /** To be called every few milliseconds. */
  public void tick() {
    role.proceed();
    if (role instanceof Stopped) {
      return;
    }
    if (role instanceof Recovery) {
      detector.offer();
    }
    if (!seat.votes()) {
      long fedNanos = role instanceof Backup backup ? backup.heardNanos() : viewEnteredNanos;
      if (seat.now() - fedNanos > Timeouts.UNSEATED_NANOS && unseatedProbes.take(seat.now())) {
        seat.broadcast(new Probe(seat.view(), bootNonce));
      }
    } else if (complaint() != null) {
      wishes.makeOwn();
    }
    advance();
  }

  /** Deals with a message from another epoch or view. Returns whether it is now of this view. */
  private boolean admit(Member from, Message message) {
    int epoch = Members.epochOf(message.view());
    if (epoch > seat.members().epoch()) {
      fetchCommitted(from);
      return false;
    }
    if (epoch < seat.members().epoch()) {
      answers.sendStanding(from, Answers.UNASKED);
      return false;
    }
    if (role instanceof Recovery || !serves(from)) {
      return false;
    }
    if (message.view() > seat.view()) {
      enterView(message.view(), "node " + from.node() + " is in it");
    } else if (message.view() < seat.view() && !(message instanceof ViewRose)) {
      seat.host.send(from, new ViewRose(seat.view()));
    }
    return message.view() == seat.view();
  }

  private void onMessageInView(Member from, Message message) {
    Candidacy candidacy = role.candidacy();
    switch (message) {
      case Prepare prepare -> onPrepare(from, prepare);
      case PrepareOk ok when role instanceof Leadership primary -> primary.onPrepareOk(from, ok);
      case Gap gap when role instanceof Leadership primary -> primary.onGap(from, gap);
      case StartViewChange wish when seat.votes() -> wishes.note(from, wish.wanted());
      case Announce announce when role instanceof ViewChange change -> change.onAnnounce(announce);
      case DoViewChange report when candidacy != null -> candidacy.onReport(from, report);
      case Abstain _ when candidacy != null -> candidacy.onAbstain(from);
      case Entries entries when candidacy != null -> candidacy.onEntries(from, entries);
      case GetEntries request -> answers.onGetEntries(from, request);
      default -> {} // Meant for a role that this replica has left.
    }
  }

  private void onPrepare(Member from, Prepare prepare) {
    Invariant.check(from.equals(seat.primary()), "only a view's primary prepares");
    if (detector.contradictsCommitted(prepare)) {
      detector.offer();
      return;
    }
    if (!log.holds(prepare.previousOp(), prepare.previousStamp())) {
      detector.offer(); // The primary may answer the gap with a snapshot, which would hide a loss.
    }
    if (role instanceof ViewChange) {
      // Under the boot's own nonce, the primary's answer would tell a newcomer to leave.
      role = new Backup(seat, ~bootNonce | 2);
    }
    if (role instanceof Backup backup) {
      backup.onPrepare(prepare);
    }
  }

  private void onTakeSnapshot(Member from, TakeSnapshot advice) {
    seat.host.onSnapshotNeeded(from, advice.urgent());
    Candidacy candidacy = role.candidacy();
    if (candidacy != null && advice.view() == seat.view()) {
      candidacy.onTakeSnapshot(from);
    }
  }

  private void onProbe(Member from, Probe probe) {
    answers.sendStanding(from, probe.nonce());
    // A primary that probes has restarted. Its backups need not wait for it to say so.
    if (probe.view() == seat.view() && from.equals(seat.primary()) && role instanceof Backup) {
      wishes.makeOwn();
    }
  }

  private void onStanding(Member from, Standing standing) {
    Members theirs = standing.members();
    boolean laterEpoch = theirs.epoch() > seat.members().epoch();
    // A newcomer has no seat in its own epoch either, so there it leaves only when it has asked.
    boolean asked = theirs.epoch() == seat.members().epoch() && standing.nonce() == bootNonce;
    if ((laterEpoch || asked) && standing.settled() && !theirs.contains(seat.self)) {
      seat.host.onRetired(theirs);
    } else if (laterEpoch) {
      fetchCommitted(from);
    } else if (role instanceof Recovery recovery) {
      recovery.onStanding(from, standing);
    } else if (role instanceof Backup backup) {
      backup.onStanding(from, standing);
    }
  }

  private void stopIfProved(@Nullable Divergence proof) {
    if (proof != null) {
      seat.setProvenance(seat.provenance().stoppedBy(proof));
      become(new Stopped(seat, proof));
      seat.host.onDiverged(proof);
      role.proceed();
    }
  }

  /** A later epoch raises no view here. It only shows that there are committed entries to fetch. */
  private void fetchCommitted(Member source) {
    // A primary takes no snapshot, and a snapshot may be the only way into that epoch.
    if (role instanceof Leadership) {
      standDown();
    }
    detector.offer();
    if (fetches.take(seat.now())) {
      seat.host.send(source, new GetCommitted(seat.view(), log.commit()));
    }
  }

  private void onCommitted(Member from, Committed committed) {
    List<Entry> entries = committed.entries();
    if (Members.epochOf(committed.view()) <= seat.members().epoch()
        || entries.isEmpty()
        || entries.getFirst().op() > log.commit() + 1
        || entries.getLast().op() <= log.commit()) {
      return;
    }
    if (detector.contradictsCommitted(entries)) {
      detector.offer();
      return;
    }
    standDown();
    for (Entry entry : entries) {
      Invariant.check(log.adopt(List.of(entry)), "committed logs agree");
      log.commitTo(entry.op());
      followLog();
    }
    if (Members.epochOf(committed.view()) > seat.members().epoch()) {
      fetches.expedite();
      fetchCommitted(from);
    }
  }

  /** Makes whatever move the last event has made due. */
  private void advance() {
    if (role instanceof Stopped) {
      return;
    }
    followLog();
    if (failedViews > 0 && seat.hasViewCommitted()) {
      failedViews = 0;
    }
    Candidacy candidacy = role.candidacy();
    if (candidacy != null && candidacy.isWon()) {
      lead(candidacy);
    } else if (role instanceof Recovery recovery && recovery.isDone()) {
      seat.onRecovered();
      bootView = recovery.highestView();
      if (bootView > seat.view()) {
        seat.enter(bootView);
      }
      become(new ViewChange(seat, /* mayLead= */ false, bootView, failedViews));
    }
    Member successor = role.successor();
    if (successor != null) {
      String reason =
          role instanceof Leadership ? "the primary handed over" : "it has the best log";
      enterView(seat.members().nextViewLedBy(successor, seat.view()), reason);
      // Sent before the view is durable here, since a slow disk is one reason to hand over.
      seat.broadcast(new ViewRose(seat.view()));
    }
    long wanted = wishes.outcome();
    if (wanted > seat.view()) {
      String complaint = complaint();
      // The highest wish may always come from one replica that sees the group wrongly.
      long next = failedViews >= FAILURES_BEFORE_TAKING_TURNS ? seat.view() + 1 : wanted;
      enterView(next, complaint == null ? "a majority wished for it" : complaint);
    }
  }

  private void lead(Candidacy won) {
    long firstUnusedView = bootView + FORGOTTEN_VIEWS;
    if (won.mayHaveForgottenViews() && seat.view() < firstUnusedView) {
      long view = seat.members().nextViewLedBy(seat.self, firstUnusedView);
      enterView(view, "it skips the views that an old disk may have forgotten");
    } else {
      role = new Leadership(seat, won.restoreView(), won.restsOnRestartedDisks());
    }
  }

  /** Enters the epoch or view that the log shows the group to have reached. */
  private void followLog() {
    long view = seat.viewImpliedByLog();
    if (view <= seat.view()) {
      return;
    }
    // A replica without a seat has skipped recovery, and owes it before its first vote.
    if (role instanceof Recovery || !seat.votes()) {
      seat.enter(view);
      become(new Recovery(seat, bootNonce));
    } else {
      boolean newEpoch = log.members().epoch() > seat.members().epoch();
      enterView(view, newEpoch ? "the members changed" : "the log holds its entries");
    }
  }

  private void enterView(long view, String reason) {
    seat.enter(view);
    seat.host.onViewChange(view, reason);
    // An entry with this stamp means that the view has had its primary already.
    become(new ViewChange(seat, log.lastStamp() < view, bootView, failedViews++));
  }

  /** Gives up what was learnt in this view, before the log changes from outside it. */
  private void standDown() {
    if (!(role instanceof Recovery || role instanceof Stopped)) {
      become(new ViewChange(seat, /* mayLead= */ false, bootView, failedViews));
    }
  }

  private void become(Role next) {
    if (role instanceof Leadership leadership) {
      leadership.end();
    }
    role = next;
    wishes = new Wishes(seat);
    viewEnteredNanos = seat.now();
  }

  private @Nullable String complaint() {
    String complaint = role.complaint();
    boolean resigned = !seat.primary().equals(seat.self) && wishes.includes(seat.primary());
    return complaint == null && resigned ? "the primary resigned" : complaint;
  }
}
