package dev.semel.vsr.commit;

import static dev.semel.base.Invariant.check;

import dev.semel.base.ByteWriter;
import dev.semel.vsr.log.Entry;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import dev.semel.vsr.message.Message.FetchSnapshot;
import dev.semel.vsr.message.Message.PrepareNack;
import dev.semel.vsr.message.Message.PrepareOk;
import dev.semel.vsr.message.Message.Sleep;
import dev.semel.vsr.port.Echoes;
import dev.semel.vsr.port.PrimaryLog;
import dev.semel.vsr.port.ReplicaEvent;
import dev.semel.vsr.port.ReplicaEvent.LeadEnded;
import dev.semel.vsr.port.ReplicaEvent.LeadProgressed;
import dev.semel.vsr.port.ReplicaEvent.LeadStarted;
import dev.semel.vsr.port.ReplicaHost.Health;
import dev.semel.vsr.state.ReplicaLog;
import dev.semel.vsr.state.ReplicaState;
import dev.semel.vsr.state.ReplicaTimeouts;
import dev.semel.vsr.state.Role;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Normal operation at the primary, from its view-start entry to the end of its view. */
public final class Primary implements Role, PrimaryLog, Echoes {
  private static final long NEVER = Long.MAX_VALUE;

  /**
   * A backup counts as caught up if it lacks at most the send window divided by this, which takes a
   * round trip or two to send.
   */
  private static final int CAUGHT_UP_FRACTION_OF_WINDOW = 2;

  private record End(long lastOp, long commit) {}

  private final ReplicaState state;
  private final long view;

  /**
   * The op of this view's first entry. Nothing commits until a majority holds it, because a later
   * view could still replace entries that a majority holds from earlier views.
   */
  private final long viewStartOp;

  /** The progress of each other member, and last that of the learner if there is one. */
  private final List<BackupProgress> backups = new ArrayList<>();

  private final long[] votes;

  /** When the last round started, by the shared clock. */
  private long roundNanos;

  /** The last round started. Every prepare carries it. */
  private long round;

  private boolean roundWanted;
  private long confirmedRound;
  private boolean viewStartCommitted;

  /** The round that tells the backups of this primary's sleep, or {@link #NEVER} if it is awake. */
  private long sleepRound = NEVER;

  /** Whether every backup that is up has answered that round, so that no more are started. */
  private boolean asleep;

  /** Whether an entry, a round or room in a send window has appeared since the last flush. */
  private boolean needsFlush;

  /**
   * How far the view got, once it has ended. The host hears of the end only after the step, and by
   * then the replica's log may hold and have committed another view's entries at the same ops.
   */
  private @Nullable End end;

  /** The uncommitted reconfiguration in the log. The epoch's commit number stops there. */
  private long reconfigurationOp = NEVER;

  private @Nullable Member successor;
  private long handOverNanos = NEVER;

  /** When an entry last committed, or none was waiting to. */
  private long progressNanos;

  /** Whether nothing commits because this primary's entries do not reach its backups. */
  private boolean stalled;

  /** {@code viewStart} is an {@link Entry#viewStartBody}. */
  public Primary(ReplicaState state, byte[] viewStart) {
    check(state.isViewDurable(), "a view is durable before it is led");
    this.state = state;
    view = state.view();
    progressNanos = state.now();
    votes = new long[state.members().size()];
    ReplicaLog log = state.log;
    for (Entry entry : log.between(log.commit(), log.lastOp())) {
      if (entry.kind() == Entry.Kind.RECONFIGURATION) {
        reconfigurationOp = entry.op();
      }
    }
    for (Member member : state.members().slots()) {
      if (!member.equals(state.self)) {
        backups.add(new BackupProgress(state, member, log.lastOp()));
      }
    }
    viewStartOp = log.append(view, Entry.Kind.VIEW_START, viewStart);
    requestRound();
  }

  @Override
  public long view() {
    return view;
  }

  @Override
  public long lastOp() {
    return end == null ? state.log.lastOp() : end.lastOp();
  }

  @Override
  public long commit() {
    return end == null ? state.log.commit() : end.commit();
  }

  @Override
  public long baseOp() {
    return state.log.baseOp();
  }

  @Override
  public long hashAt(long op) {
    return state.log.hashAt(op);
  }

  @Override
  public List<Entry> committedAfter(long op, int maxBytes) {
    return state.log.batch(op, commit(), maxBytes);
  }

  @Override
  public long append(byte[] body) {
    check(isServing(), "decisions are appended only by a serving primary");
    needsFlush = true;
    wake();
    return state.log.append(view, Entry.Kind.DECISIONS, body);
  }

  @Override
  public long uncommittedBytes() {
    return end == null ? state.log.bytesAfter(commit()) : 0;
  }

  @Override
  public long requestRound() {
    wake();
    roundWanted = true;
    needsFlush = true;
    return round + 1;
  }

  @Override
  public long confirmedRound() {
    return confirmedRound;
  }

  @Override
  public long roundAboutToStart() {
    return roundWanted ? round + 1 : 0;
  }

  @Override
  public boolean hasEchoed(Member backup, long sinceRound) {
    BackupProgress progress = progressOf(backup);
    return progress != null && progress.echoedRound() >= sinceRound;
  }

  @Override
  public long clockSince(Member backup, long sinceRound) {
    BackupProgress progress = progressOf(backup);
    return progress == null ? PrepareOk.NO_CLOCK : progress.clockSince(sinceRound);
  }

  @Override
  public Member self() {
    return state.self;
  }

  @Override
  public boolean isSilent(Member member) {
    BackupProgress progress = progressOf(member);
    return progress != null && !progress.hasAnswered();
  }

  @Override
  public boolean inContact() {
    return state.majorityLooksAtLeast(Health.SLOW_DISK)
        && silenceNanos() < ReplicaTimeouts.CONTACT_NANOS;
  }

  /**
   * Whether the view's first entry has committed, and neither a hand-over nor a reconfiguration is
   * ending the view.
   */
  public boolean isServing() {
    return viewStartCommitted && end == null && successor == null && reconfigurationOp == NEVER;
  }

  /**
   * Takes the next step toward a sleep, and returns whether the primary needs no more ticks until a
   * member's health changes. An entry or a round ends the sleep.
   */
  public boolean trySleep() {
    if (!isServing()
        || learner() != null
        || roundWanted
        || commit() < lastOp()
        || !inContact()
        || !areBackupsInStep()) {
      return false;
    }
    if (sleepRound != round) {
      sleepRound = requestRound();
    }
    return asleep;
  }

  /** Goes back to regular rounds. The backups that have slept count as heard just now. */
  public void wake() {
    sleepRound = NEVER;
    if (asleep) {
      asleep = false;
      progressNanos = state.now();
      roundNanos = state.host.sharedNanos();
      backups.forEach(BackupProgress::wake);
    }
  }

  /** The replica that is catching up without a vote, if any. */
  public @Nullable Member learner() {
    return backups.size() == votes.length ? backups.getLast().backup() : null;
  }

  /** Starts to replicate to a learner, in place of any other. Null removes the learner. */
  public void setLearner(@Nullable Member learner) {
    backups.subList(votes.length - 1, backups.size()).clear();
    if (learner != null) {
      check(!state.members().contains(learner), "a learner is not yet a member");
      wake();
      backups.add(new BackupProgress(state, learner, lastOp()));
    }
  }

  /** Whether a member or the learner is answering, and has nearly the whole log. */
  public boolean isCaughtUp(Member replica) {
    BackupProgress progress = progressOf(replica);
    return progress == null
        ? replica.equals(state.self)
        : progress.acknowledgedOp() >= viewStartOp
            && state.log.canServeAfter(progress.acknowledgedOp())
            && progress.wasHeardWithin(ReplicaTimeouts.CONTACT_NANOS)
            && state.log.bytesAfter(progress.acknowledgedOp())
                <= state.settings.windowBytes() / CAUGHT_UP_FRACTION_OF_WINDOW;
  }

  /**
   * The lowest op after which some backup still needs entries that are in memory.
   *
   * @param silentToo whether backups that do not answer count
   */
  public long oldestNeededOp(boolean silentToo) {
    return backups.stream()
        .filter(progress -> !progress.isOutOfReach())
        .filter(progress -> silentToo || progress.wasHeardWithin(ReplicaTimeouts.SILENCE_NANOS))
        .mapToLong(BackupProgress::neededOp)
        .filter(state.log::canServeAfter)
        .min()
        .orElse(lastOp());
  }

  /** Ends the epoch, giving the leaver's slot to the learner. Nothing more may be appended. */
  public void replaceMember(Member leaver, Member learner) {
    check(isServing(), "only a serving primary reconfigures");
    reconfigure(state.members().replaceMember(leaver, learner));
  }

  /** Ends the epoch, giving the learner a new slot. Nothing more may be appended. */
  public void addMember(Member learner) {
    check(isServing(), "only a serving primary reconfigures");
    reconfigure(state.members().addMember(learner, view));
  }

  /** Ends the view in favour of a member, once the log has committed. Nothing more is appended. */
  public void handOverTo(Member member) {
    check(isServing(), "only a serving primary hands over");
    successor = member;
    handOverNanos = state.now() + ReplicaTimeouts.HAND_OVER_NANOS;
  }

  @Override
  public @Nullable Member successor() {
    return commit() == lastOp() || state.now() >= handOverNanos ? successor : null;
  }

  public void onPrepareOk(Member from, PrepareOk ok) {
    BackupProgress progress = progressOf(from);
    if (progress != null) {
      progress.onPrepareOk(ok);
      countVotes();
      if (progress.hasUnsent()) {
        needsFlush = true;
      }
    }
  }

  public void onNack(Member from, PrepareNack nack) {
    BackupProgress progress = progressOf(from);
    if (progress != null && progress.onNack(nack, round + 1)) {
      requestRound();
    } else if (progress != null && progress.isOutOfReach()) {
      state.host.send(from, new FetchSnapshot(view, isNeededForMajority(progress)));
    }
  }

  public boolean needsFlush() {
    return needsFlush;
  }

  public void flush() {
    needsFlush = false;
    boolean announcesSleep = sleepRound == round + 1;
    if (roundWanted) {
      roundWanted = false;
      round++;
      roundNanos = state.host.sharedNanos();
    }
    boolean awaited = awaitsLaggingBackup();
    for (BackupProgress progress : backups) {
      progress.flush(round, awaited);
      if (announcesSleep) {
        state.host.send(progress.backup(), new Sleep(view, lastOp(), round));
      }
    }
    if (votes.length == 1) {
      countVotes();
    }
  }

  public void end() {
    end = new End(lastOp(), commit());
    // The host must not start or drive an engine for a view that ended within the same step.
    state.events.removeIf(LeadProgressed.class::isInstance);
    boolean unannounced = state.events.remove(new LeadStarted(this));
    if (viewStartCommitted && !unannounced) {
      state.events.add(new LeadEnded());
    }
  }

  @Override
  public void proceed() {
    countVotes();
    noteStall();
    if (!asleep && sleepRound == round && areBackupsInStep()) {
      asleep = true;
      backups.forEach(progress -> progress.sleepIfEchoed(round));
    }
    if (asleep && !backups.stream().allMatch(BackupProgress::maySleepOn)) {
      wake();
    }
    if (!asleep
        && hasPeriodEnded(ReplicaTimeouts.RESEND_NANOS)
        && (hasPeriodEnded(ReplicaTimeouts.IDLE_ROUND_NANOS) || !areBackupsInStep())) {
      requestRound();
    }
  }

  /** Only the primary can notice this, since a backup that gets no entry has none to wait for. */
  private void noteStall() {
    progressNanos = commit() == lastOp() ? state.now() : progressNanos;
    boolean undelivered = false;
    for (int i = 0; i < votes.length - 1; i++) {
      undelivered |= backups.get(i).isStalled();
    }
    boolean was = stalled;
    stalled = undelivered && state.now() - progressNanos > ReplicaTimeouts.STALL_NANOS;
    if (stalled && !was) {
      state.events.add(new ReplicaEvent.EntriesUndelivered());
    }
  }

  /**
   * Whether a multiple of the period has passed since the last round started. All groups on one
   * clock therefore start their rounds together, and share a frame.
   */
  private boolean hasPeriodEnded(long periodNanos) {
    return state.host.sharedNanos() / periodNanos != roundNanos / periodNanos;
  }

  /** Whether a round would tell nobody anything. A node that is down would not hear it. */
  private boolean areBackupsInStep() {
    for (BackupProgress progress : backups) {
      if (!progress.isInStep(round, viewStartOp)
          && state.looksAtLeast(Health.SLOW_DISK, progress.backup())) {
        return false;
      }
    }
    return true;
  }

  @Override
  public @Nullable String viewChangeReason() {
    if (stalled) {
      return "the primary's entries do not reach its backups";
    }
    return state.majorityLooksAtLeast(Health.SLOW_DISK)
            && silenceNanos() < ReplicaTimeouts.SILENCE_NANOS
        ? null
        : "the primary cannot hear a majority";
  }

  private void reconfigure(Members next) {
    ByteWriter body = new ByteWriter();
    next.writeTo(body);
    reconfigurationOp = state.log.append(view, Entry.Kind.RECONFIGURATION, body.toArray());
    needsFlush = true;
  }

  private void countVotes() {
    ReplicaLog log = state.log;
    // Any majority of durable copies commits an entry, with or without the primary's own.
    long held = reachedByMajority(log.durableOp(), BackupProgress::acknowledgedOp);
    long confirmed = reachedByMajority(round, BackupProgress::echoedRound);
    long commit = held < viewStartOp ? log.commit() : Math.min(held, reconfigurationOp);

    if (commit <= log.commit() && confirmed <= confirmedRound) {
      return;
    }
    progressNanos = commit > log.commit() ? state.now() : progressNanos;
    log.commitTo(commit);
    confirmedRound = Math.max(confirmedRound, confirmed);
    if (log.commit() >= viewStartOp) {
      state.onInTouch();
    }
    if (viewStartCommitted) {
      state.events.add(new LeadProgressed());
    } else if (log.commit() >= viewStartOp) {
      viewStartCommitted = true;
      state.onCaughtUp();
      state.events.add(new LeadStarted(this));
    }
    if (log.commit() == reconfigurationOp) {
      // Tell the backups at once that the reconfiguration has committed, so that they need not ask
      // whether the epoch has ended.
      round++;
      backups.forEach(progress -> progress.flush(round, /* awaited= */ false));
    }
  }

  /**
   * Whether the group needs this backup's snapshot to form a majority. Only as many snapshots as
   * that takes are urgent, so that the other nodes can repair other groups first.
   */
  private boolean isNeededForMajority(BackupProgress lagging) {
    return backups.subList(0, votes.length - 1).stream()
        .filter(progress -> progress.wasHeardWithin(ReplicaTimeouts.CONTACT_NANOS))
        .sorted(Comparator.comparing(BackupProgress::isOutOfReach))
        .limit(state.members().majority() - 1)
        .anyMatch(lagging::equals);
  }

  /** Whether the members that answer and hold all that has committed are no majority. */
  private boolean awaitsLaggingBackup() {
    int current = 1;
    for (int i = 0; i < votes.length - 1; i++) {
      BackupProgress progress = backups.get(i);
      boolean holdsCommitted = progress.acknowledgedOp() >= commit();
      current += holdsCommitted && progress.wasHeardWithin(ReplicaTimeouts.CONTACT_NANOS) ? 1 : 0;
    }
    return current < state.members().majority();
  }

  private long silenceNanos() {
    long now = state.now();
    return now - reachedByMajority(now, BackupProgress::heardNanos);
  }

  /** The highest value that a majority of the members has reached. A learner does not count. */
  private long reachedByMajority(long own, ToLongFunction<BackupProgress> valueOf) {
    votes[0] = own;
    for (int i = 1; i < votes.length; i++) {
      votes[i] = valueOf.applyAsLong(backups.get(i - 1));
    }
    Arrays.sort(votes);
    return votes[votes.length - state.members().majority()];
  }

  private @Nullable BackupProgress progressOf(Member replica) {
    for (BackupProgress progress : backups) {
      if (progress.backup().equals(replica)) {
        return progress;
      }
    }
    return null;
  }
}
