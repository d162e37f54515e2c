package dev.semel.primary.state;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.semel.format.Attachment;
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
 * Enforces that nothing leaves before it is archived. It logs what its {@link GateState} decides,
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

  private record LogFacts(long cluster, long view, long viewStartOp, DecisionLog log)
      implements GateState.Facts {
    @Override
    public long nextOp() {
      return log.nextOp();
    }

    @Override
    public boolean isCommitted(long op) {
      return log.isCommitted(op);
    }

    @Override
    public boolean hasRoom() {
      return log.hasRoom();
    }

    @Override
    public boolean hasRoomForFreeing() {
      return log.hasRoomForFreeing();
    }
  }

  private final PrimaryPorts ports;
  private final DecisionLog log;
  private final GateState.Facts facts;
  private final ArrayDeque<Answer> answers = new ArrayDeque<>();
  private final long viewStartNanos;
  private GateState state;
  private boolean shut;

  public ArchiveGate(
      long cluster, long view, PrimaryPorts ports, DecisionLog log, GroupMetadata metadata) {
    this.ports = ports;
    this.log = log;
    facts = new LogFacts(cluster, view, metadata.op(), log);
    viewStartNanos = ports.nanos();
    boolean isNew = metadata.rowHash().equals(RowHash.UNKEYED) && metadata.destinations().isEmpty();
    state =
        apply(
            GateState.atViewStart(
                Attachment.of(metadata.fields()),
                isNew && ports.archive().use() == Use.EFFECTS_WAIT,
                facts));
    review();
  }

  /** As of the last decision. */
  public Attachment attachment() {
    return state.attachment();
  }

  /** Whether no call can leave at all, as of the last {@link #review}. */
  public boolean isShut() {
    return shut;
  }

  /** Acts on the archive's progress. */
  public void review() {
    ArchiveProgress progress = ports.archive();
    if (!log.isStopped()) {
      state = apply(state.after(progress, facts));
    }
    long leavingOp = state.leavingOp(progress, facts);
    shut = leavingOp == GateState.NOTHING_LEAVES;
    log.letLeaveThrough(leavingOp);
    while (!answers.isEmpty() && isDue(answers.element())) {
      answer(answers.remove());
    }
  }

  /**
   * Carries out {@link GateState#detached} or {@link GateState#attached}.
   *
   * @param name that of the cluster file's {@code detached} line, or empty
   * @return its refusal, or null if it is done
   */
  public @Nullable GroupReply setDetached(boolean detached, boolean noted, String name) {
    if (!detached && attachment().hasAbandoned(ports.archive().archive())) {
      return ABANDONED;
    } else if (detached && !name.isEmpty() && mayHaveEnded(name)) {
      return USED_NAME;
    }
    state = apply(detached ? state.detached(noted, facts) : state.attached(name, facts));
    return null;
  }

  private boolean mayHaveEnded(String name) {
    List<String> ended = attachment().endedNames();
    return ended.contains(name)
        || (ended.contains(Attachment.UNLOGGED_NAMES)
            && !name.endsWith(Attachment.LOGGED_NAME_SUFFIX));
  }

  /** Logs what a step has decided, and returns the state to go on from. */
  private GateState apply(GateState next) {
    Attachment unlogged = next.unlogged();
    if (unlogged == null) {
      return next;
    }
    log.setGroupFields(unlogged.addTo(log.groupFields()));
    if (next.isUrgent()) {
      log.requestFlush();
    }
    return next.logged();
  }

  /**
   * Whether a request must get {@link #FORKED}. Nodes still need the cluster map, and an operator
   * needs to look at the state and to detach.
   */
  public boolean refusesAsForked(GroupRequest request) {
    return attachment().phase() == Attachment.Phase.FORKED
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
    Attachment attachment = attachment();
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
