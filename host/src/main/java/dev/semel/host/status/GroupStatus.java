package dev.semel.host.status;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.semel.primary.report.PrimaryReport;
import dev.semel.vsr.Replica;
import dev.semel.vsr.commit.Primary;
import dev.semel.vsr.log.Divergence;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import dev.semel.vsr.state.ReplicaLog;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A recent status of one replica. The view is only in the primary's report, which says whether it
 * may be shown yet.
 *
 * @param members empty until a first snapshot has arrived
 * @param healthyMembers those that are up with the disk that they joined with; at the primary, only
 *     those that have caught up too. A backup leaves itself out while it lacks commits.
 * @param primary the primary's node, or -1 if none is known
 * @param learner the node that the primary is bringing up to date, or -1
 * @param divergence why it has stopped, if it has
 */
public record GroupStatus(
    int group,
    State state,
    int epoch,
    List<Member> members,
    List<Member> healthyMembers,
    int primary,
    int learner,
    long op,
    long commit,
    @Nullable PrimaryReport report,
    @Nullable Divergence divergence) {
  /** How often each loop publishes the status of its groups. */
  public static final long PERIOD_NANOS = MILLISECONDS.toNanos(100);

  /** What the replica is doing. */
  public enum State {
    PRIMARY,
    BACKUP,
    /** Taking a snapshot, or many entries. */
    CATCHING_UP,
    /** It has booted and waits for its peers' answers. */
    RECOVERING,
    /** It knows no primary, or is one that has not begun or that too few members answer. */
    VIEW_CHANGE,
    /** It has restarted, and its group may be waiting for one more member before it goes on. */
    WAITING,
    /** Its files were copied, and no primary has caught it up yet. */
    COPY,
    /** A commit was lost, and an operator must choose the log that goes on. */
    DIVERGED,
    /** Fewer than a majority of the members are up, with their disks, and can be heard. */
    NO_MAJORITY,
    /** It has no vote: a learner, or a leaver that is still keeping its copy. */
    NON_VOTER
  }

  /** A group whose first snapshot is on its way. */
  public static GroupStatus arriving(int group) {
    return new GroupStatus(
        group, State.CATCHING_UP, 0, List.of(), List.of(), -1, -1, 0, 0, null, null);
  }

  /** {@code report} is null unless the replica's engine is running. */
  public static GroupStatus of(
      int group,
      Replica replica,
      @Nullable PrimaryReport report,
      boolean takingSnapshot,
      ClusterHealth clusterHealth) {
    Members members = replica.members();
    Primary primaryRole = replica.primaryRole();
    Predicate<Member> mayBeCaughtUp =
        primaryRole != null
            ? primaryRole::isCaughtUp
            : it -> !(replica.lacksCommits() && it.equals(clusterHealth.self()));
    Member primary = replica.primary();
    Member learner = primaryRole == null ? null : primaryRole.learner();
    ReplicaLog log = replica.log();
    return new GroupStatus(
        group,
        stateOf(replica, report != null, takingSnapshot, clusterHealth),
        members.epoch(),
        members.slots(),
        clusterHealth.upAmong(members).stream().filter(mayBeCaughtUp).toList(),
        primary == null ? -1 : primary.node(),
        learner == null ? -1 : learner.node(),
        log.lastOp(),
        log.commit(),
        report,
        replica.provenance().divergence());
  }

  private static State stateOf(
      Replica replica, boolean serving, boolean takingSnapshot, ClusterHealth clusterHealth) {
    if (replica.provenance().divergence() != null) {
      return State.DIVERGED;
    }
    if (!clusterHealth.hasMajorityUp(replica.members())) {
      return State.NO_MAJORITY;
    }
    if (replica.provenance().copy() && replica.members().contains(clusterHealth.self())) {
      return State.COPY;
    }
    if (takingSnapshot || replica.isBehind()) {
      return State.CATCHING_UP;
    }
    if (!replica.members().contains(clusterHealth.self())) {
      return State.NON_VOTER;
    }
    if (replica.isRecovering()) {
      return State.RECOVERING;
    }
    if (replica.awaitsAbsentMember()) {
      return State.WAITING;
    }
    Primary primaryRole = replica.primaryRole();
    if (primaryRole != null) {
      return serving && primaryRole.inContact() ? State.PRIMARY : State.VIEW_CHANGE;
    }
    return replica.primary() == null ? State.VIEW_CHANGE : State.BACKUP;
  }
}
