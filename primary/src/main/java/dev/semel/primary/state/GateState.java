package dev.semel.primary.state;

import dev.semel.format.Attachment;
import dev.semel.format.Attachment.Mode;
import dev.semel.format.Attachment.Phase;
import dev.semel.format.Attachment.Sighting;
import dev.semel.format.Comparisons;
import dev.semel.format.Comparisons.Standing;
import dev.semel.format.Comparisons.State;
import dev.semel.primary.port.ArchiveProgress;
import dev.semel.primary.port.ArchiveProgress.Use;
import org.jspecify.annotations.Nullable;

/**
 * The rules by which a group moves between the {@linkplain Phase phases} of its attachment, as pure
 * functions of the archive's progress and an operator's orders. The {@link ArchiveGate} applies
 * them. A step that changes nothing returns the same object.
 *
 * @param resumedOp the entry that last ended a hold. Nothing leaves until it commits.
 * @param freedOp the entry that has let effects go on. They still wait until it commits.
 * @param owesEntry whether the log has yet to say that this view has not compared the archive
 * @param unlogged what the entry at {@link Facts#nextOp} must log, before any other step is taken
 * @param isUrgent whether calls wait for that entry
 */
record GateState(
    Attachment attachment,
    long resumedOp,
    long freedOp,
    boolean owesEntry,
    @Nullable Attachment unlogged,
    boolean isUrgent) {
  static final long NOTHING_LEAVES = -1;
  static final long ALL_LEAVES = Long.MAX_VALUE;

  /** What the rules may ask of the primary's log. No answer changes during a step. */
  interface Facts {
    long cluster();

    long view();

    long viewStartOp();

    long nextOp();

    boolean isCommitted(long op);

    boolean hasRoom();

    boolean hasRoomForFreeing();
  }

  /** {@code beginsToWait} is for a new group whose settings make effects wait. */
  static GateState atViewStart(Attachment inherited, boolean beginsToWait, Facts log) {
    Sighting seen = inherited.sighting();
    // The last primary may have archived any entry before this view's first, and let it leave.
    Attachment raised =
        !seen.held() && seen.archivedOp() >= 0
            ? inherited.with(seen.reaching(log.viewStartOp() - 1, false))
            : inherited;
    GateState state = new GateState(raised, 0, 0, false, null, false);
    state = beginsToWait ? state.change(Mode.ATTACHED, 0, log) : state;
    Comparisons comparisons = inherited.comparisons().inView(log.view(), log.viewStartOp());
    return new GateState(
        state.attachment.with(comparisons),
        0,
        state.freedOp,
        !comparisons.equals(inherited.comparisons()),
        state.unlogged,
        false);
  }

  /** The step that the archive's progress calls for. */
  GateState after(ArchiveProgress progress, Facts log) {
    return compared(progress, log).advanced(progress, log).sighted(progress, log);
  }

  /** Effects go on once the archive knows that it is incomplete, or at once if that is noted. */
  GateState detached(boolean noted, Facts log) {
    if (noted || attachment.archive() == 0) {
      return change(Mode.DETACHED, 0, log);
    }
    return switch (attachment.phase()) {
      case UNATTACHED, AGREEING, DETACHED -> change(Mode.DETACHED, 0, log);
      case AWAITING_CHECKPOINT, OPEN, SHUT, LEAVING ->
          change(Mode.DETACHING, attachment.archive(), log);
      case DETACHING, FORKED, FORK_GUESSED -> this;
    };
  }

  /** Ends a detachment, which may have a name. Effects wait once the archive has caught up. */
  GateState attached(String name, Facts log) {
    GateState ended = name.isEmpty() ? this : write(attachment.withEnded(name));
    return switch (attachment.phase()) {
      case DETACHED -> ended.change(Mode.NONE, 0, log);
      case DETACHING -> ended.change(Mode.ATTACHED, attachment.archive(), log);
      case UNATTACHED, AGREEING, AWAITING_CHECKPOINT, OPEN, SHUT, LEAVING, FORKED, FORK_GUESSED ->
          ended;
    };
  }

  /** This state, once {@link #unlogged} is in the log. */
  GateState logged() {
    return new GateState(attachment, resumedOp, freedOp, owesEntry, null, false);
  }

  /** The op through which decisions may leave the group. */
  long leavingOp(ArchiveProgress progress, Facts log) {
    if (!attachment.holdsEffects() && log.isCommitted(freedOp)) {
      return ALL_LEAVES;
    }
    return isCurrent(progress, log) && !attachment.sighting().held() && log.isCommitted(resumedOp)
        ? progress.archivedOp()
        : NOTHING_LEAVES;
  }

  /** Whether this node has the storage that the log names. */
  private boolean isNamed(ArchiveProgress progress) {
    return !progress.origins().isEmpty()
        && attachment.names(progress.archive(), progress.origins());
  }

  /** It may also hold at a deposed primary, but that cannot commit the entry which says so. */
  private boolean differs(ArchiveProgress progress) {
    return progress.forked()
        || progress.unmatchedOp() >= attachment.comparisons().firstUnsentOp(progress.archive());
  }

  private boolean isSeen(ArchiveProgress progress) {
    return isNamed(progress) && !differs(progress);
  }

  /** Whether the archive works, and has both this view's start and the present mode. */
  private boolean isCurrent(ArchiveProgress progress, Facts log) {
    return isSeen(progress)
        && !progress.stalled()
        && progress.archivedOp() >= Math.max(log.viewStartOp(), attachment.op())
        && attachment.mode() != Mode.FORKED;
  }

  /**
   * Logs what this view's reading of the archive has shown. On full disks it logs only a fork,
   * since an entry that no backup takes would hold up queries and expiry.
   */
  private GateState compared(ArchiveProgress progress, Facts log) {
    GateState next = this;
    if (owesEntry && log.hasRoomForFreeing()) {
      next = write(attachment);
    } else if (!attachment.comparisons().isKept()
        && (progress.use() != Use.NONE || attachment.holdsEffects())
        && log.hasRoomForFreeing()) {
      next = write(attachment.with(Comparisons.beginningAt(log.nextOp())));
    }
    long archive = progress.archive();
    if (progress.unmatchedOp() != ArchiveProgress.UNREAD
        && (attachment.holdsEffects() ? isNamed(progress) : archive != 0)) {
      next = next.differs(progress) ? next.forked(archive, log) : next.matched(archive, log);
    }
    return next.attachment.mode() == Mode.FORKED
        ? next.withStanding(next.attachment.archive(), State.ABANDONED, log)
        : next;
  }

  /**
   * Level 11 cannot log that a loss was accepted, so a group that goes on without waiting stays.
   */
  private GateState forked(long archive, Facts log) {
    boolean isNews =
        switch (attachment.phase()) {
          case FORKED -> false;
          case UNATTACHED, DETACHED ->
              attachment.comparisons().isKept() && !attachment.hasAbandoned(archive);
          case AGREEING, AWAITING_CHECKPOINT, OPEN, SHUT, LEAVING, DETACHING, FORK_GUESSED -> true;
        };
    return isNews ? change(Mode.FORKED, archive, log).withoutUncompared(log) : this;
  }

  private GateState matched(long archive, Facts log) {
    if (attachment.mode() == Mode.FORKED || attachment.hasAbandoned(archive)) {
      return this;
    }
    GateState next = attachment.sighting().uncompared() ? withoutUncompared(log) : this;
    return !attachment.comparisons().is(archive, State.MATCHED) && log.hasRoomForFreeing()
        ? next.withStanding(archive, State.MATCHED, log)
        : next;
  }

  private GateState withStanding(long archive, State state, Facts log) {
    Comparisons comparisons = attachment.comparisons();
    if (!comparisons.isKept() || comparisons.is(archive, state)) {
      return this;
    }
    long op =
        state == State.MATCHED
            ? log.nextOp()
            : Math.min(log.nextOp(), comparisons.firstUnsentOp(archive));
    Attachment next =
        attachment.with(comparisons.with(new Standing(archive, state, op, log.view())));
    return new GateState(next, resumedOp, freedOp, false, next, true);
  }

  private GateState withoutUncompared(Facts log) {
    Sighting seen = attachment.sighting();
    return write(
        attachment.with(new Sighting(seen.archivedOp(), seen.held(), false, log.nextOp())));
  }

  private GateState advanced(ArchiveProgress progress, Facts log) {
    long archive = progress.archive();
    boolean isUnwanted = progress.use() == Use.EFFECTS_GO_ON;
    return switch (attachment.phase()) {
      // A running cluster's effects do not wait for its first upload, which may take long.
      case UNATTACHED -> hasCaughtUp(progress, log) ? change(Mode.ATTACHED, archive, log) : this;
      case AGREEING ->
          isUnwanted
              ? change(Mode.NONE, 0, log)
              : progress.agreed() ? change(Mode.ATTACHED, archive, log) : this;
      case AWAITING_CHECKPOINT, OPEN, SHUT ->
          isUnwanted && isNamed(progress) ? change(Mode.LEAVING, archive, log) : this;
      case LEAVING -> hasTheMode(progress) ? change(Mode.NONE, archive, log) : this;
      case DETACHING -> hasTheMode(progress) ? change(Mode.DETACHED, archive, log) : this;
      case DETACHED, FORKED, FORK_GUESSED -> this;
    };
  }

  private boolean hasCaughtUp(ArchiveProgress progress, Facts log) {
    return progress.use() == Use.EFFECTS_WAIT
        && progress.agreed()
        && !progress.stalled()
        && progress.archivedOp() >= log.viewStartOp()
        && !attachment.hasAbandoned(progress.archive());
  }

  /** Whether the archive has the entry that logged the present mode. */
  private boolean hasTheMode(ArchiveProgress progress) {
    return isNamed(progress) && progress.archivedOp() >= attachment.op();
  }

  /** Keeps what the log knows of the archive's origin and its end. */
  private GateState sighted(ArchiveProgress progress, Facts log) {
    if (!attachment.holdsEffects()) {
      return this;
    }
    boolean isSeen = isSeen(progress);
    GateState next =
        isSeen && attachment.origin() == 0
            ? write(attachment.withOrigin(progress.origins().getFirst()))
            : this;
    if (isCurrent(progress, log)) {
      return next.reaching(progress.archivedOp(), log);
    }
    return !isSeen || progress.stalled() ? next.held(log) : next;
  }

  /** Raises the bound on what has left, and logs only that a hold, or the first upload, is over. */
  private GateState reaching(long archivedOp, Facts log) {
    Sighting seen = attachment.sighting();
    boolean resumes = seen.held() || seen.archivedOp() < 0;
    if (!resumes && archivedOp <= seen.archivedOp()) {
      return this;
    }
    Attachment next = attachment.with(seen.reaching(archivedOp, false));
    return resumes
        ? new GateState(next, log.nextOp(), freedOp, false, next, true)
        : new GateState(next, resumedOp, freedOp, owesEntry, unlogged, isUrgent);
  }

  /** Logs that bound, so that a later primary can tell this outage from a lost end. */
  private GateState held(Facts log) {
    Sighting seen = attachment.sighting();
    return !seen.held() && log.hasRoom()
        ? write(attachment.with(seen.reaching(seen.archivedOp(), true)))
        : this;
  }

  private GateState change(Mode mode, long archive, Facts log) {
    Attachment next = attachment.changed(mode, log.cluster(), archive, log.nextOp());
    long freed = attachment.holdsEffects() ? log.nextOp() : freedOp;
    return new GateState(next, resumedOp, freed, false, next, isUrgent);
  }

  private GateState write(Attachment next) {
    return new GateState(next, resumedOp, freedOp, false, next, isUrgent);
  }
}
