package dev.semel.primary.state;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.semel.format.Attachment;
import dev.semel.format.Attachment.Mode;
import dev.semel.format.Attachment.Sighting;
import dev.semel.format.Comparisons;
import dev.semel.format.Comparisons.Standing;
import dev.semel.format.Comparisons.State;
import dev.semel.format.FeatureLevel;
import dev.semel.format.entry.GroupMetadata;
import dev.semel.primary.port.ArchiveProgress;
import dev.semel.primary.port.ArchiveProgress.Use;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.rows.RowHash;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Enforces that nothing leaves before it is archived. It keeps the group's {@link Attachment},
 * tells the {@link DecisionLog} how far decisions may leave, holds back the answers that a restore
 * must not undo, and refuses clients once it has found the archive to hold another log.
 */
public final class ArchiveGate {
  /** An answer may wait for two uploads, each just too quick to count as a stall. */
  public static final long LONGEST_WAIT_NANOS = SECONDS.toNanos(10);

  /** How long it waits while the gate is shut. */
  private static final long ANSWER_WAIT_NANOS = SECONDS.toNanos(2);

  public static final GroupReply USED_NAME =
      new GroupReply.Failure(
          GroupReply.Problem.CONFLICT,
          "that `detached` line may be of an earlier detachment, so a restore would ignore it; run this release's `semel backup detach` without --noted for a new one");
  public static final GroupReply FORKED =
      new GroupReply.Failure(
          GroupReply.Problem.NO_MAJORITY,
          "the group is forked: the archive has commands that its disks have lost; run `semel restore`, or accept the loss with `semel backup detach`, and then attach a new, empty archive");
  public static final GroupReply ABANDONED =
      new GroupReply.Failure(
          GroupReply.Problem.CONFLICT,
          "this archive has commands that the group's disks have lost, so it takes no more; restart the nodes with a new, empty archive as backup.url, and attach that");
  private static final GroupReply NO_CHECKPOINT =
      new GroupReply.Failure(
          GroupReply.Problem.NO_MAJORITY,
          "the restored group takes no command until the archive has its first checkpoint, or until `semel backup detach`; see `semel status`");
  private static final GroupReply NOT_ARCHIVED =
      new GroupReply.Failure(
          GroupReply.Problem.NO_MAJORITY,
          "the change is committed, but the archive does not have it yet, so a restore would undo it; see `semel status`",
          true);

  private record Answer(long op, long sinceNanos, GroupReply reply, Consumer<GroupReply> then) {}

  private final long cluster;
  private final PrimaryPorts ports;
  private final DecisionLog log;
  private final long view;
  private final long viewStartOp;
  private final ArrayDeque<Answer> answers = new ArrayDeque<>();
  private final long viewStartNanos;
  private Attachment attachment;

  /** The entry that last ended a hold. Nothing leaves until it commits. */
  private long resumedOp;

  /** The entry that has let effects go on. They still wait until it commits. */
  private long freedOp;

  /** Whether the log has yet to say that this view has not compared the archive. */
  private boolean owesEntry;

  private boolean shut;

  public ArchiveGate(
      long cluster, long view, PrimaryPorts ports, DecisionLog log, GroupMetadata metadata) {
    this.cluster = cluster;
    this.view = view;
    this.ports = ports;
    this.log = log;
    viewStartOp = metadata.op();
    viewStartNanos = ports.nanos();
    attachment = Attachment.of(metadata.fields());
    Sighting seen = attachment.sighting();
    if (!seen.held() && seen.archivedOp() >= 0) {
      // The last primary may have archived any entry before this view's first, and let it leave.
      attachment = attachment.with(seen.reaching(viewStartOp - 1, false));
    }
    boolean isNew = metadata.rowHash().equals(RowHash.UNKEYED) && metadata.destinations().isEmpty();
    if (isNew && ports.archive().use() == Use.EFFECTS_WAIT) {
      change(Mode.ATTACHED, 0);
    }
    Comparisons inherited = attachment.comparisons();
    attachment = attachment.with(inherited.inView(view, viewStartOp));
    owesEntry = !attachment.comparisons().equals(inherited);
    review();
  }

  /** As of the last decision. */
  public Attachment attachment() {
    return attachment;
  }

  /** Whether no call can leave at all, as of the last {@link #review}. */
  public boolean isShut() {
    return shut;
  }

  /** Acts on the archive's progress. */
  public void review() {
    ArchiveProgress progress = ports.archive();
    if (!log.isStopped()) {
      compare(progress);
      advance(progress);
    }
    boolean isSeen = isNamed(progress) && !differs(progress);
    long archivedOp = isSeen && !progress.stalled() ? progress.archivedOp() : -1;
    boolean isCurrent =
        archivedOp >= Math.max(viewStartOp, attachment.op()) && attachment.mode() != Mode.FORKED;
    if (attachment.holdsEffects() && !log.isStopped()) {
      if (isSeen && attachment.origin() == 0) {
        write(attachment.withOrigin(progress.origins().getFirst()));
      }
      if (isCurrent) {
        reach(archivedOp);
      } else if (!isSeen || progress.stalled()) {
        hold();
      }
    }
    boolean free = !attachment.holdsEffects() && log.isCommitted(freedOp);
    shut = !free && (!isCurrent || attachment.sighting().held() || !log.isCommitted(resumedOp));
    log.letLeaveThrough(free ? Long.MAX_VALUE : shut ? -1 : archivedOp);
    while (!answers.isEmpty() && isDue(answers.element())) {
      answer(answers.remove());
    }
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

  /**
   * Logs what this view's reading of the archive has shown. On full disks it logs only a fork,
   * since an entry that no backup takes would hold up queries and expiry.
   */
  private void compare(ArchiveProgress progress) {
    if (owesEntry && log.hasRoomForFreeing()) {
      write(attachment);
    } else if (!attachment.comparisons().isKept()
        && log.featureLevel() >= FeatureLevel.FEWER_CHOICES
        && (progress.use() != Use.NONE || attachment.holdsEffects())
        && log.hasRoomForFreeing()) {
      log.entry();
      write(attachment.with(Comparisons.beginningAt(log.tipOp())));
    }
    long archive = progress.archive();
    if (progress.unmatchedOp() != ArchiveProgress.UNREAD
        && (attachment.holdsEffects() ? isNamed(progress) : archive != 0)) {
      if (differs(progress)) {
        fork(archive);
      } else if (attachment.mode() != Mode.FORKED && !attachment.hasAbandoned(archive)) {
        match(archive);
      }
    }
    if (attachment.mode() == Mode.FORKED) {
      setStanding(attachment.archive(), State.ABANDONED);
    }
  }

  /**
   * Level 11 cannot log that a loss was accepted, so a group that goes on without waiting stays.
   */
  private void fork(long archive) {
    boolean mayBeAccepted = !attachment.comparisons().isKept() || attachment.hasAbandoned(archive);
    if (attachment.holdsEffects() ? !attachment.isProvedFork() : !mayBeAccepted) {
      change(Mode.FORKED, archive);
      clearUncompared();
    }
  }

  private void match(long archive) {
    if (attachment.sighting().uncompared()) {
      clearUncompared();
    }
    if (!attachment.comparisons().is(archive, State.MATCHED) && log.hasRoomForFreeing()) {
      setStanding(archive, State.MATCHED);
    }
  }

  private void setStanding(long archive, State state) {
    Comparisons comparisons = attachment.comparisons();
    if (comparisons.isKept() && !comparisons.is(archive, state)) {
      log.entry();
      long op =
          state == State.MATCHED
              ? log.tipOp()
              : Math.min(log.tipOp(), comparisons.firstUnsentOp(archive));
      write(attachment.with(comparisons.with(new Standing(archive, state, op, view))));
      log.requestFlush();
    }
  }

  private void advance(ArchiveProgress progress) {
    boolean same = isNamed(progress);
    if (attachment.mode() == Mode.NONE) {
      if (progress.use() == Use.EFFECTS_WAIT
          && progress.agreed()
          && !progress.stalled()
          && progress.archivedOp() >= viewStartOp
          && !attachment.hasAbandoned(progress.archive())) {
        // A running cluster's effects do not wait for its first upload, which may take long.
        change(Mode.ATTACHED, progress.archive());
      }
    } else if (attachment.mode() == Mode.ATTACHED) {
      if (progress.use() == Use.EFFECTS_GO_ON && (same || attachment.archive() == 0)) {
        change(same ? Mode.LEAVING : Mode.NONE, attachment.archive());
      } else if (attachment.archive() == 0 && progress.agreed()) {
        change(Mode.ATTACHED, progress.archive());
      }
    } else if ((attachment.mode() == Mode.LEAVING || attachment.mode() == Mode.DETACHING)
        && same
        && progress.archivedOp() >= attachment.op()) {
      change(attachment.mode() == Mode.LEAVING ? Mode.NONE : Mode.DETACHED, progress.archive());
    }
  }

  /** Raises the bound on what has left, and logs only that a hold, or the first upload, is over. */
  private void reach(long archivedOp) {
    Sighting seen = attachment.sighting();
    if (seen.held() || seen.archivedOp() < 0) {
      write(attachment.with(seen.reaching(archivedOp, false)));
      resumedOp = log.tipOp();
      log.requestFlush();
    } else if (archivedOp > seen.archivedOp()) {
      attachment = attachment.with(seen.reaching(archivedOp, false));
    }
  }

  /** Logs that bound, so that a later primary can tell this outage from a lost end. */
  private void hold() {
    Sighting seen = attachment.sighting();
    if (!seen.held() && log.hasRoom()) {
      write(attachment.with(seen.reaching(seen.archivedOp(), true)));
    }
  }

  private void clearUncompared() {
    Sighting seen = attachment.sighting();
    log.entry();
    write(attachment.with(new Sighting(seen.archivedOp(), seen.held(), false, log.tipOp())));
  }

  /**
   * Detached effects go on once the archive knows that it is incomplete, or at once if the cluster
   * file says so. Once that is undone, they wait when the archive has caught up.
   *
   * @param name that of the cluster file's {@code detached} line, or empty
   * @return its refusal, or null if it is done
   */
  public @Nullable GroupReply setDetached(boolean detached, boolean noted, String name) {
    Mode mode = attachment.mode();
    if (!detached && attachment.hasAbandoned(ports.archive().archive())) {
      return ABANDONED;
    } else if (!name.isEmpty()) {
      if (!detached) {
        write(attachment.withEnded(name));
      } else if (mayHaveEnded(name)) {
        return USED_NAME;
      }
    }
    if (!detached) {
      if (mode == Mode.DETACHED) {
        change(Mode.NONE, 0);
      } else if (mode == Mode.DETACHING) {
        change(Mode.ATTACHED, attachment.archive());
      }
    } else if (noted || !attachment.holdsEffects() || attachment.archive() == 0) {
      change(Mode.DETACHED, 0);
    } else if (mode == Mode.ATTACHED || mode == Mode.LEAVING) {
      change(Mode.DETACHING, attachment.archive());
    }
    return null;
  }

  private boolean mayHaveEnded(String name) {
    List<String> ended = attachment.endedNames();
    return ended.contains(name)
        || (ended.contains(Attachment.UNLOGGED_NAMES)
            && !name.endsWith(Attachment.LOGGED_NAME_SUFFIX));
  }

  private void change(Mode mode, long archive) {
    log.entry();
    freedOp = attachment.holdsEffects() ? log.tipOp() : freedOp;
    write(attachment.changed(mode, cluster, archive, log.tipOp()));
  }

  private void write(Attachment next) {
    attachment = next;
    owesEntry = false;
    log.setGroupFields(attachment.addTo(log.groupFields()));
  }

  /**
   * Whether a request must get {@link #FORKED}. Nodes still need the cluster map, and an operator
   * needs to look at the state and to detach.
   */
  public boolean refusesAsForked(GroupRequest request) {
    return attachment.isProvedFork()
        && switch (request) {
          case GroupRequest.Command command -> !command.app().equals(GroupRequest.MAP_APP);
          case GroupRequest.Query query -> !query.app().equals(GroupRequest.MAP_APP);
          case GroupRequest.ReadChanges _ -> true;
          case GroupRequest.Operation _, GroupRequest.Claim _ -> false;
        };
  }

  /**
   * Returns where a command's answer is to go, or null if the command has been refused. A provider
   * never sends an event again after a success, so that waits for the archive. So does every
   * success of a restored group while another restore would begin from the same source again.
   */
  public @Nullable Consumer<GroupReply> admit(boolean isEvent, Consumer<GroupReply> then) {
    boolean awaitsCheckpoint = attachment.sighting().archivedOp() < 0 && attachment.holdsEffects();
    if (awaitsCheckpoint && ports.nanos() - viewStartNanos > ANSWER_WAIT_NANOS) {
      then.accept(NO_CHECKPOINT);
      return null;
    }
    return isEvent || awaitsCheckpoint ? onceArchived(then) : then;
  }

  /** Passes on the answer to a change, but says "done" only once that is archived. */
  public Consumer<GroupReply> onceArchived(Consumer<GroupReply> then) {
    return reply -> {
      if (reply instanceof GroupReply.Failure
          || reply instanceof GroupReply.NotPrimary
          || log.mayLeave(log.committedOp())
          || (reply instanceof GroupReply.Done done
              && done.repeated()
              && log.mayLeave(done.op()))) {
        then.accept(reply);
      } else {
        answers.add(new Answer(log.committedOp(), ports.nanos(), reply, then));
      }
    };
  }

  /** The view is over. */
  public void close() {
    while (!answers.isEmpty()) {
      answer(answers.remove());
    }
  }

  private boolean isDue(Answer answer) {
    return log.mayLeave(answer.op())
        || ports.nanos() - answer.sinceNanos() > (shut ? ANSWER_WAIT_NANOS : LONGEST_WAIT_NANOS);
  }

  private void answer(Answer answer) {
    answer.then().accept(log.mayLeave(answer.op()) ? answer.reply() : NOT_ARCHIVED);
  }
}
