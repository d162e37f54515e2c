package dev.semel.host;

import dev.semel.host.wire.Condition;
import dev.semel.host.wire.Heir;
import dev.semel.host.wire.Load;
import dev.semel.vsr.Member;
import dev.semel.vsr.Members;
import dev.semel.vsr.ReplicaHost.Health;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The control loop's latest judgement of this node and its neighbours, for the replicas to act on.
 *
 * @param up this node, and the neighbours that it hears and that hear it, by node
 * @param heldGroups how many replicas share this node; at least 1
 * @param hasRoom whether backups may take more entries
 * @param exit why this node should give up its primaries, if it should
 */
record Outlook(
    Member self, Map<Integer, Node> up, int heldGroups, boolean hasRoom, @Nullable Exit exit) {
  /** A node that is up, with the disk that it has now. */
  record Node(Member member, Condition condition) {
    Health health() {
      if (condition.syncs() == Condition.Syncs.SLOW) {
        return Health.SLOW_DISK;
      }
      return condition.fit() ? Health.SOUND : Health.UNFIT;
    }

    /** Whether a primary would be better off there than on a node in trouble. */
    boolean isRefuge() {
      return condition.fit() && condition.syncs() == Condition.Syncs.QUICK;
    }

    /** Whether it would carry this load without a stumble. */
    boolean isReadyFor(double load) {
      Load limits = condition.load();
      return condition.rested() && load <= Math.min(limits.accustomed(), limits.ceiling());
    }
  }

  /** A reason to hand over. If it is {@code urgent}, any member that has caught up will do. */
  record Exit(String reason, boolean urgent) {}

  static Outlook initial(Member self) {
    return new Outlook(
        self,
        Map.of(self.node(), new Node(self, Condition.UNKNOWN)),
        Integer.MAX_VALUE,
        true,
        null);
  }

  boolean disksAreQuick() {
    return up.values().stream().allMatch(node -> node.condition().syncs() == Condition.Syncs.QUICK);
  }

  boolean noOtherSyncIsLate() {
    return up.values().stream()
        .noneMatch(node -> node.condition().syncIsLate() && !node.member().equals(self));
  }

  /** Whether this node is not rested, and is not the only one. */
  boolean sharesItsTrouble() {
    return !own().rested()
        && up.values().stream().filter(node -> !node.condition().rested()).count() > 1;
  }

  Condition own() {
    Node node = of(self);
    return node == null ? Condition.UNKNOWN : node.condition();
  }

  List<Member> upAmong(Members members) {
    return members.slots().stream().filter(member -> of(member) != null).toList();
  }

  boolean hasMajorityUp(Members members) {
    return upAmong(members).size() >= members.majority();
  }

  /** Whether this node is short of room, or so many members are that the rest cannot commit. */
  boolean lacksRoomFor(Members members) {
    List<Node> nodes = members.slots().stream().map(this::of).filter(Objects::nonNull).toList();
    long tight = nodes.stream().filter(node -> node.condition().shortOfRoom()).count();
    return own().shortOfRoom() || (tight > 0 && nodes.size() - tight < members.majority());
  }

  /** Null if the member's node is down, or is back with another disk. */
  @Nullable Node of(Member member) {
    Node node = up.get(member.node());
    return node != null && node.member().disk() == member.disk() ? node : null;
  }

  /** Every hand-over of which notice has been given. */
  Stream<Heir> heirs() {
    return up.values().stream().flatMap(giver -> giver.condition().heirs().stream());
  }

  /** A node's load once the hand-overs to it, of which notice has been given, are made. */
  long comingLoad(Node node) {
    return node.condition().load().current()
        + heirs().filter(heir -> heir.node() == node.member().node()).mapToLong(Heir::weight).sum();
  }

  /** Whether a node has had time to get used to its load, and so may be given a group more. */
  boolean isAccustomed(Node node) {
    return comingLoad(node) < node.condition().load().accustomed();
  }

  /** Whether the group's primary has given notice that it will hand over to this node. */
  boolean isHeir(int group, @Nullable Member primary) {
    Node node = primary == null ? null : of(primary);
    return node != null
        && node.condition().heirs().stream()
            .anyMatch(heir -> heir.group() == group && heir.node() == self.node());
  }

  Health healthOf(Member member) {
    Node node = of(member);
    return node == null ? Health.DOWN : node.health();
  }
}
