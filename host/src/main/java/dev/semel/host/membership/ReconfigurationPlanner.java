package dev.semel.host.membership;

import static java.util.Objects.requireNonNull;

import dev.semel.host.port.Assignment;
import dev.semel.host.status.ClusterHealth;
import dev.semel.vsr.commit.Primary;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides, at a primary, which member to replace or add next. It keeps no state, so the next
 * primary carries on where this one stopped.
 */
public record ReconfigurationPlanner(
    int group,
    Primary primaryRole,
    Members members,
    Assignment assignment,
    ClusterHealth clusterHealth) {
  /** There is no leaver if the group grows. */
  public record Reconfiguration(@Nullable Member leaver, Member learner) {}

  /** The highest feature level that all who are sent the log support; 0 if one is down. */
  public int supportedFeatureLevel() {
    return Stream.concat(members.slots().stream(), Stream.ofNullable(primaryRole.learner()))
        .mapToInt(clusterHealth::featureLevelOf)
        .min()
        .orElse(0);
  }

  /**
   * The next step toward the assignment, among nodes that are up and whose releases support the
   * group's feature level.
   */
  public @Nullable Reconfiguration nextReconfiguration(int featureLevel) {
    // A learner with no room may never catch up, so it waits for all that have some. Of two
    // repairs, the one under way goes on, or each would keep undoing the other's copy. A member
    // that is to leave rejoins only if no successor can take its place.
    return Stream.concat(Stream.concat(rejoinings(), replacements()), additions())
        .filter(step -> clusterHealth.featureLevelOf(step.learner()) >= featureLevel)
        .min(
            Comparator.comparing((Reconfiguration it) -> lacksRoom(it.learner()))
                .thenComparing(it -> !isRepair(it))
                .thenComparing(it -> !assigned().contains(it.learner().node()))
                .thenComparing(it -> !(isRepair(it) && it.learner().equals(primaryRole.learner()))))
        .orElse(null);
  }

  /** The steps for members that are back with another disk, even if they are to leave. */
  private Stream<Reconfiguration> rejoinings() {
    return members.slots().stream()
        .filter(member -> clusterHealth.of(member) == null)
        .flatMap(
            member ->
                Stream.ofNullable(clusterHealth.up().get(member.node()))
                    .map(node -> new Reconfiguration(member, node.member())));
  }

  /** The steps for members that are not assigned, the best first. */
  private Stream<Reconfiguration> replacements() {
    // Replace members that are down first, and this primary last. Whether a member has caught up
    // changes often, so it only chooses among the steps of one learner, whose copy then goes on.
    List<Member> learners = learners();
    return members.slots().stream()
        .filter(member -> !assigned().contains(member.node()))
        .flatMap(leaver -> learners.stream().map(learner -> new Reconfiguration(leaver, learner)))
        .filter(this::respectsZones)
        .sorted(
            Comparator.comparing((Reconfiguration it) -> !isRepair(it))
                .thenComparing(it -> clusterHealth.self().equals(it.leaver()))
                .thenComparingInt(it -> learners.indexOf(it.learner()))
                .thenComparing(it -> primaryRole.isCaughtUp(requireNonNull(it.leaver()))));
  }

  /**
   * The steps for a group that has too few members. One of four bears no more failures than one of
   * three, and may not bear a zone's, so a group of three first needs all of its members.
   */
  private Stream<Reconfiguration> additions() {
    boolean isWhole = members.slots().stream().allMatch(it -> clusterHealth.of(it) != null);
    List<Member> learners = learners();
    boolean mayGoOn =
        members.size() % 2 == 0
            || (isWhole && learners.size() >= Math.min(2, assigned().size() - members.size()));
    if (members.size() >= assigned().size() || !mayGoOn) {
      return Stream.empty();
    }
    return learners.stream().map(it -> new Reconfiguration(null, it)).filter(this::respectsZones);
  }

  private boolean isRepair(Reconfiguration step) {
    return step.leaver() != null && clusterHealth.of(step.leaver()) == null;
  }

  /** Whether the step only moves a sound member, and so can wait. */
  public boolean isOptional(Reconfiguration step) {
    return step.leaver() != null
        && primaryRole.isCaughtUp(step.leaver())
        && !assignment.dead().contains(step.leaver().node());
  }

  private boolean lacksRoom(Member learner) {
    ClusterHealth.Node node = clusterHealth.of(learner);
    return node != null && node.nodeHealth().disk().isShort();
  }

  /**
   * The assigned nodes that are up and are not members yet. Each group starts its list at a
   * different node, so that new nodes fill up evenly.
   */
  private List<Member> learners() {
    int size = assigned().size();
    return IntStream.range(0, size)
        .mapToObj(turn -> assigned().get((group / size + turn) % size))
        .filter(node -> members.slots().stream().noneMatch(member -> member.node() == node))
        .flatMap(node -> Stream.ofNullable(clusterHealth.up().get(node)))
        .map(ClusterHealth.Node::member)
        .toList();
  }

  /**
   * Whether the step gives no zone more members than it has now or is to have in the end. Every
   * leaver has such a step: to a learner in its own zone, or else in one that is to grow.
   */
  private boolean respectsZones(Reconfiguration step) {
    String zone = assignment.zoneOf(step.learner().node());
    Predicate<Integer> inZone = node -> assignment.zoneOf(node).equals(zone);
    return (step.leaver() != null && inZone.test(step.leaver().node()))
        || members.slots().stream().map(Member::node).filter(inZone).count()
            < assigned().stream().filter(inZone).count();
  }

  private List<Integer> assigned() {
    return assignment.groups().get(group);
  }

  /**
   * Whether the learner has caught up, and the next epoch would have a working majority. A primary
   * that is itself to leave first waits for the {@link Balancer} to hand it over, if anyone could
   * take it.
   */
  public boolean isReady(Reconfiguration change) {
    if (clusterHealth.self().equals(change.leaver())
        && members.slots().stream().filter(primaryRole::isCaughtUp).count() > 1) {
      return false;
    }
    Members next =
        change.leaver() == null
            ? members.addMember(change.learner(), 0)
            : members.replaceMember(change.leaver(), change.learner());
    return primaryRole.isCaughtUp(change.learner())
        && next.slots().stream().filter(primaryRole::isCaughtUp).count() >= next.majority();
  }
}
