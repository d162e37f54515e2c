package dev.semel.vsr;

import dev.semel.base.Invariant;
import dev.semel.vsr.commit.Backup;
import dev.semel.vsr.commit.Primary;
import dev.semel.vsr.log.Checkpoint;
import dev.semel.vsr.log.Entry;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import dev.semel.vsr.log.Provenance;
import dev.semel.vsr.message.Message;
import dev.semel.vsr.message.Message.Abstain;
import dev.semel.vsr.message.Message.Announce;
import dev.semel.vsr.message.Message.CommitPoint;
import dev.semel.vsr.message.Message.Committed;
import dev.semel.vsr.message.Message.CopyReport;
import dev.semel.vsr.message.Message.Diverged;
import dev.semel.vsr.message.Message.DoViewChange;
import dev.semel.vsr.message.Message.Entries;
import dev.semel.vsr.message.Message.FetchSnapshot;
import dev.semel.vsr.message.Message.Forked;
import dev.semel.vsr.message.Message.GetCommitted;
import dev.semel.vsr.message.Message.GetEntries;
import dev.semel.vsr.message.Message.HigherView;
import dev.semel.vsr.message.Message.Prepare;
import dev.semel.vsr.message.Message.PrepareNack;
import dev.semel.vsr.message.Message.PrepareOk;
import dev.semel.vsr.message.Message.RecoveryRequest;
import dev.semel.vsr.message.Message.RecoveryResponse;
import dev.semel.vsr.message.Message.Sleep;
import dev.semel.vsr.message.Message.StartViewChange;
import dev.semel.vsr.port.ReplicaEvent;
import dev.semel.vsr.port.ReplicaHost;
import dev.semel.vsr.port.ReplicaHost.Health;
import dev.semel.vsr.port.ReplicaSettings;
import dev.semel.vsr.port.StoredReplica;
import dev.semel.vsr.recovery.DivergenceDetector;
import dev.semel.vsr.recovery.EpochCatchUp;
import dev.semel.vsr.recovery.Recovery;
import dev.semel.vsr.recovery.RepairServer;
import dev.semel.vsr.recovery.Retirement;
import dev.semel.vsr.recovery.Stopped;
import dev.semel.vsr.state.ReplicaLog;
import dev.semel.vsr.state.ReplicaState;
import dev.semel.vsr.state.Role;
import dev.semel.vsr.viewchange.NewPrimary;
import dev.semel.vsr.viewchange.ViewChange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One replica of one group. It sorts each event by epoch and view, and gives it to the current
 * {@link Role}. {@link Roles} makes every move from one role to the next.
 *
 * <p>After each call that may change the replica, its host takes every {@link #nextEvent}, and sees
 * whether it {@link #needsFlush}.
 */
public final class Replica {
  private final ReplicaState state;
  private final ReplicaLog log;
  private final RepairServer repairs;
  private final DivergenceDetector detector;
  private final EpochCatchUp catchUp;
  private final Retirement retirement;
  private final Roles roles;

  /** The nonce is random, and differs each time that a replica is made. */
  public Replica(
      Member self,
      StoredReplica stored,
      Provenance provenance,
      long nonce,
      ReplicaSettings settings,
      ReplicaHost host) {
    state = new ReplicaState(self, host, settings, stored, provenance);
    log = state.log;
    repairs = new RepairServer(state);
    detector = new DivergenceDetector(state);
    long bootNonce = nonce | 1;
    catchUp = new EpochCatchUp(state, detector);
    retirement = new Retirement(state, bootNonce);
    roles = new Roles(state, bootNonce);
  }

  public ReplicaLog log() {
    return log;
  }

  public Members members() {
    return state.members();
  }

  public long view() {
    return state.view();
  }

  public Provenance provenance() {
    return state.provenance();
  }

  /**
   * Whether this replica has restarted or was cut off, and may be delaying a view change until an
   * absent member returns.
   */
  public boolean awaitsAbsentMember() {
    return role() instanceof ViewChange
        && !state.isWitness()
        && !state.isRestartWaitOver()
        && members().slots().stream()
            .anyMatch(it -> state.host.healthOf(it) == Health.DOWN && !state.host.isReplaced(it));
  }

  /**
   * Whether a snapshot at this checkpoint would take the log forward. A longer log with an earlier
   * view or epoch is of a history that has diverged from this one.
   */
  public boolean canInstall(Checkpoint checkpoint) {
    return !(role() instanceof Primary || role() instanceof Stopped)
        && checkpoint.op() > log.commit()
        && checkpoint.view() >= log.commitView()
        && checkpoint.members().epoch() >= log.members().epoch();
  }

  public boolean isRecovering() {
    return role() instanceof Recovery;
  }

  /** Whether this replica is a backup that lacks much of what its primary has committed. */
  public boolean isBehind() {
    return role() instanceof Backup backup && backup.isBehind();
  }

  /** Whether it is a backup that lacks any of that. */
  public boolean lacksCommits() {
    return role() instanceof Backup backup && backup.lacksCommits();
  }

  /** The primary that this replica is or hears from, or null between primaries. */
  public @Nullable Member primary() {
    return role() instanceof Backup || role() instanceof Primary ? state.primary() : null;
  }

  /** Whether this backup would pre-vote for itself if its primary's node were lost now. */
  public boolean isHeir() {
    return role() instanceof Backup && state.self.equals(roles.preVotes().heir());
  }

  public @Nullable Primary primaryRole() {
    return role() instanceof Primary primaryRole ? primaryRole : null;
  }

  /** Whether this replica would give {@code other} its entries or its snapshot. */
  public boolean serves(Member other) {
    return (state.members().contains(other) && !(role() instanceof Stopped))
        || (role() instanceof Primary primaryRole && other.equals(primaryRole.learner()));
  }

  public void onMessage(Member from, Message message) {
    if (role() instanceof Stopped stopped) {
      if (message instanceof CommitPoint) {
        stopped.tell(from);
      }
      return;
    }
    if (state.hasNewSilences()) {
      noteIfCutOff();
    }
    if (role() instanceof Primary primary && !(message instanceof PrepareOk)) {
      primary.wake(); // The sender is not asleep.
    }
    switch (message) {
      case CommitPoint point -> onCommitPoint(from, point);
      case Diverged news -> roles.stopIfProved(news.proof());
      case Forked _ -> state.events.add(new ReplicaEvent.RollbackProved(from));
      case RecoveryRequest request -> onRecoveryRequest(from, request);
      case RecoveryResponse response -> onRecoveryResponse(from, response);

      case GetCommitted request when serves(from) -> repairs.onGetCommitted(from, request);
      case GetCommitted _ -> repairs.sendRecoveryResponse(from, RepairServer.UNASKED);
      case Committed committed -> onCommitted(from, committed);
      case FetchSnapshot advice -> onFetchSnapshot(from, advice);
      default -> {
        if (admit(from, message)) {
          onMessageInView(from, message);
        }
      }
    }
    roles.advance();
  }

  /** Every write with a ticket up to this one is durable. */
  public void onDurable(long ticket) {
    state.onDurable(ticket);
    role().proceed();
    roles.advance();
  }

  /** The store has reached a checkpoint made from this replica's own log. */
  public void onCheckpoint(Checkpoint checkpoint) {
    Invariant.check(
        checkpoint.op() <= Math.min(log.commit(), log.durableOp()),
        "a checkpoint covers only entries that are committed and durable here");
    log.onCheckpoint(checkpoint);
  }

  /** The store now durably holds another replica's snapshot. */
  public void onSnapshotInstalled(Checkpoint checkpoint) {
    roles.stepDown();
    log.onCheckpoint(checkpoint);
    roles.advance();
  }

  /** Removes and returns the oldest event that the host has not acted on, if there is one. */
  public @Nullable ReplicaEvent nextEvent() {
    return state.events.poll();
  }

  /** Whether {@link #flush} has something to send. */
  public boolean needsFlush() {
    return role() instanceof Primary primaryRole && primaryRole.needsFlush();
  }

  /** Sends what a primary has gathered since the last flush. */
  public void flush() {
    if (role() instanceof Primary primaryRole) {
      primaryRole.flush();
      roles.advance();
    }
  }

  /** Whether this replica is in a working view, so that no timeout needs a punctual tick. */
  public boolean isSteady() {
    boolean working =
        role() instanceof Backup
            || (role() instanceof Primary primaryRole && primaryRole.isServing());
    return working && roles.viewChangeReason() == null;
  }

  /** Whether this replica is a member whose primary sleeps, so that it needs no ticks either. */
  public boolean followsSleepingPrimary() {
    return role() instanceof Backup backup && state.votes() && backup.maySleep();
  }

  /**
   * To be called every few milliseconds, or every few dozen while the replica {@link #isSteady}.
   */
  public void tick() {
    noteIfCutOff();
    role().proceed();
    if (role() instanceof Stopped) {
      return;
    }
    if (role() instanceof Recovery) {
      detector.offer();
    }
    if (!state.votes()) {
      retirement.askIfIdle(
          role() instanceof Backup backup ? backup.heardNanos() : roles.enteredNanos());
    } else if (roles.viewChangeReason() != null) {
      roles.preVotes().makeOwn();
    }
    roles.advance();
  }

  /**
   * Handles a message from another epoch or view, which may move this replica to a higher view.
   * Returns whether the message belongs to the view that the replica is then in.
   */
  private boolean admit(Member from, Message message) {
    int epoch = Members.epochOf(message.view());
    if (epoch > state.members().epoch()) {
      fetchCommitted(from);
      return false;
    }
    if (epoch < state.members().epoch()) {
      repairs.sendRecoveryResponse(from, RepairServer.UNASKED);
      return false;
    }
    if (role() instanceof Recovery || !serves(from)) {
      return false;
    }
    if (message.view() > state.view()) {
      roles.enterView(message.view(), "node " + from.node() + " is in it");
    } else if (message.view() < state.view() && !(message instanceof HigherView)) {
      state.host.send(from, new HigherView(state.view()));
    }
    return message.view() == state.view();
  }

  private void onMessageInView(Member from, Message message) {
    NewPrimary newPrimary = roles.newPrimary();
    switch (message) {
      case Prepare prepare -> onPrepare(from, prepare);
      case Sleep notice when role() instanceof Backup backup -> backup.onSleep(notice);
      case PrepareOk ok when role() instanceof Primary primary -> primary.onPrepareOk(from, ok);
      case PrepareNack nack
          when role() instanceof Primary primary
              && !forksThisView(from, nack.end().op(), nack.end().view(), nack.end().hash()) ->
          primary.onNack(from, nack);
      case StartViewChange preVote when state.votes() ->
          roles.preVotes().note(from, preVote.wanted());
      case Announce announce when role() instanceof ViewChange change ->
          change.onAnnounce(announce);
      case DoViewChange report when newPrimary != null -> newPrimary.onReport(from, report);
      case Abstain _ when newPrimary != null -> newPrimary.onAbstain(from);
      case CopyReport report when newPrimary != null -> newPrimary.onCopyReport(from, report);
      case Entries entries when newPrimary != null && !forksThisView(from, entries.entries()) ->
          newPrimary.onEntries(from, entries);
      case GetEntries request -> repairs.onGetEntries(from, request);
      default -> {} // Meant for a role that this replica has left.
    }
  }

  private void onPrepare(Member from, Prepare prepare) {
    Invariant.check(from.equals(state.primary()), "only a view's primary prepares");
    if (detector.contradictsCommitted(prepare)) {
      detector.offer();
      return;
    }
    if (forksThisView(from, prepare.previousOp(), prepare.previousView(), prepare.previousHash())
        || forksThisView(from, prepare.entries())) {
      return;
    }
    if (!log.holds(prepare.previousOp(), prepare.previousView(), prepare.previousHash())) {
      detector.offerTo(from); // The backup is about to send a nack.
    }
    roles.followPrimary();
    if (role() instanceof Backup backup) {
      backup.onPrepare(prepare);
    }
  }

  private boolean forksThisView(Member from, List<Entry> entries) {
    for (Entry entry : entries) {
      if (log.forksAt(entry.op(), entry.view(), entry.hash())) {
        return forksThisView(from, entry.op(), entry.view(), entry.hash());
      }
    }
    return false;
  }

  /**
   * Reports a fork at this entry of another log, if there is one. A later view has chosen between
   * the branches of an earlier one. In this view either may have been acknowledged, so this returns
   * true, and the message must be dropped.
   */
  private boolean forksThisView(Member from, long op, long entryView, long hash) {
    if (!log.forksAt(op, entryView, hash)) {
      return false;
    }
    state.onFork(entryView, from);
    return entryView == state.view();
  }

  private void onCommitPoint(Member from, CommitPoint point) {
    roles.stopIfProved(detector.onCommitPoint(from, point));
    if (role() instanceof Stopped stopped) {
      stopped.tell(from);
    }
  }

  private void noteIfCutOff() {
    state.noteIfCutOff(lacksCommits());
  }

  private void onFetchSnapshot(Member from, FetchSnapshot advice) {
    state.events.add(new ReplicaEvent.SnapshotNeeded(from, advice.urgent()));
    NewPrimary newPrimary = roles.newPrimary();
    if (newPrimary != null && advice.view() == state.view()) {
      newPrimary.onFetchSnapshot(from);
    }
  }

  private void onRecoveryRequest(Member from, RecoveryRequest request) {
    repairs.sendRecoveryResponse(from, request.nonce());
    // A primary that sends a recovery request has restarted and cannot lead this view, so its
    // backups pre-vote at once.
    if (request.view() == state.view()
        && from.equals(state.primary())
        && role() instanceof Backup) {
      roles.preVotes().makeOwn();
    }
  }

  private void onRecoveryResponse(Member from, RecoveryResponse response) {
    if (retirement.isGrantedBy(response)) {
      state.events.add(new ReplicaEvent.Retired(response.members()));
    } else if (response.members().epoch() > state.members().epoch()) {
      fetchCommitted(from);
    } else if (role() instanceof Recovery recovery) {
      recovery.onRecoveryResponse(from, response);
    } else if (role() instanceof Backup backup) {
      backup.onRecoveryResponse(from, response);
    }
  }

  /**
   * Asks a replica of a later epoch for the committed entries that lead there. The view does not
   * rise until the reconfiguration entry is known to have committed.
   */
  private void fetchCommitted(Member source) {
    // A snapshot may be the only way into that epoch, and a primary never installs one.
    if (role() instanceof Primary) {
      roles.stepDown();
    }
    catchUp.request(source);
  }

  private void onCommitted(Member from, Committed committed) {
    if (!catchUp.accepts(committed) || forksThisView(from, committed.entries())) {
      return;
    }
    catchUp.onAnswer();
    roles.stepDown();
    for (Entry entry : committed.entries()) {
      log.adopt(List.of(entry));
      log.commitTo(entry.op());
      roles.followLog();
    }
    if (catchUp.isSource(committed.view())) {
      fetchCommitted(from);
    }
  }

  private Role role() {
    return roles.current();
  }
}
