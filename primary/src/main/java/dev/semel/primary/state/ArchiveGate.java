package dev.semel.primary.state;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.semel.format.Attachment;
import dev.semel.format.Attachment.Mode;
import dev.semel.format.entry.GroupMetadata;
import dev.semel.primary.port.ArchiveProgress;
import dev.semel.primary.port.ArchiveProgress.Use;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.request.GroupReply;
import dev.semel.rows.RowHash;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Enforces that nothing leaves before it is archived. It keeps the group's {@link Attachment},
 * tells the {@link DecisionLog} how far decisions may leave, and holds back operators' answers.
 */
public final class ArchiveGate {
  private static final long OPERATOR_WAIT_NANOS = SECONDS.toNanos(2);
  private static final GroupReply NOT_ARCHIVED =
      new GroupReply.Failure(
          GroupReply.Problem.NO_MAJORITY,
          "the change is committed, but the archive does not have it yet, so a restore would undo it; see `semel status`",
          true);

  private record Answer(long op, long sinceNanos, GroupReply reply, Consumer<GroupReply> then) {}

  private final long cluster;
  private final PrimaryPorts ports;
  private final DecisionLog log;
  private final long viewStartOp;
  private final ArrayDeque<Answer> answers = new ArrayDeque<>();
  private Attachment attachment;

  /** The entry that has let effects go on. They still wait until it commits. */
  private long freedOp;

  private boolean shut;

  public ArchiveGate(long cluster, PrimaryPorts ports, DecisionLog log, GroupMetadata metadata) {
    this.cluster = cluster;
    this.ports = ports;
    this.log = log;
    viewStartOp = metadata.op();
    attachment = Attachment.of(metadata.fields());
    boolean isNew = metadata.rowHash().equals(RowHash.UNKEYED) && metadata.destinations().isEmpty();
    if (isNew && ports.archive().use() == Use.EFFECTS_WAIT) {
      change(Mode.ATTACHED, 0);
    }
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
      advance(progress);
    }
    long archivedOp = attachment.archive() == progress.archive() ? progress.archivedOp() : -1;
    boolean free = !attachment.holdsEffects() && log.isCommitted(freedOp);
    shut =
        !free
            && (archivedOp < Math.max(viewStartOp, attachment.op())
                || progress.stalled()
                || attachment.mode() == Mode.FORKED);
    log.letLeaveThrough(free ? Long.MAX_VALUE : shut ? -1 : archivedOp);
    while (!answers.isEmpty() && isDue(answers.element())) {
      answer(answers.remove());
    }
  }

  private void advance(ArchiveProgress progress) {
    boolean same = attachment.archive() == progress.archive() && progress.archive() != 0;
    if (attachment.mode() == Mode.NONE) {
      // A running cluster's effects do not wait for its first upload, which may take long.
      if (progress.use() == Use.EFFECTS_WAIT
          && progress.agreed()
          && !progress.stalled()
          && progress.archivedOp() >= viewStartOp) {
        change(Mode.ATTACHED, progress.archive());
      }
    } else if (attachment.mode() == Mode.ATTACHED) {
      if (progress.use() == Use.EFFECTS_GO_ON && (same || attachment.archive() == 0)) {
        change(same ? Mode.LEAVING : Mode.NONE, attachment.archive());
      } else if (attachment.archive() == 0 && progress.agreed()) {
        change(Mode.ATTACHED, progress.archive());
      } else if (same && progress.forked()) {
        change(Mode.FORKED, progress.archive());
      }
    } else if ((attachment.mode() == Mode.LEAVING || attachment.mode() == Mode.DETACHING)
        && same
        && progress.archivedOp() >= attachment.op()) {
      change(attachment.mode() == Mode.LEAVING ? Mode.NONE : Mode.DETACHED, progress.archive());
    }
  }

  /**
   * Detached effects go on once the archive knows that it is incomplete, or at once if the cluster
   * file says so. Once that is undone, they wait when the archive has caught up.
   */
  public void setDetached(boolean detached, boolean noted) {
    Mode mode = attachment.mode();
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
  }

  private void change(Mode mode, long archive) {
    log.entry();
    freedOp = attachment.holdsEffects() ? log.tipOp() : freedOp;
    attachment = new Attachment(mode, cluster, archive, log.tipOp());
    log.setGroupFields(attachment.addTo(log.groupFields()));
  }

  /** Passes on the answer to an operator's change, but says "done" only once that is archived. */
  public Consumer<GroupReply> onceArchived(Consumer<GroupReply> then) {
    return reply -> {
      if (reply instanceof GroupReply.Failure
          || reply instanceof GroupReply.NotPrimary
          || log.mayLeave(log.committedOp())) {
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
    return log.mayLeave(answer.op()) || ports.nanos() - answer.sinceNanos() > OPERATOR_WAIT_NANOS;
  }

  private void answer(Answer answer) {
    answer.then().accept(log.mayLeave(answer.op()) ? answer.reply() : NOT_ARCHIVED);
  }
}
