package dev.semel.host.status;

import dev.semel.host.wire.NodeHealth;
import dev.semel.host.wire.NodeLoad;
import dev.semel.host.wire.TransferTarget;
import dev.semel.primary.port.DiskRoom;
import dev.semel.vsr.log.Entry;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import dev.semel.vsr.port.ReplicaHost.Health;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The control loop's latest judgement of this node and its peers, for the replicas to act on.
 *
 * @param up this node, and the peers that it hears and that hear it, by node
 * @param heldGroups how many replicas share this node; at least 1
 * @param exit why this node should give up its primaries, if it should
 */
public record ClusterHealth(
    Member self, Map<Integer, Node> up, int heldGroups, Room room, @Nullable Exit exit) {
  /** A node that is up, with the disk that it has now. */
  public record Node(Member member, NodeHealth nodeHealth) {
    Health health() {
      if (nodeHealth.hasSlowDisk()) {
        return Health.SLOW_DISK;
      }
      return nodeHealth.canLead() ? Health.HEALTHY : Health.CANNOT_LEAD;
    }
  }

  /** A reason to hand every group over. */
  public enum Exit {
    STOPPING("this node is stopping"),
    DRAINED("this node is being drained"),
    LACKS_JARS("this node has yet to load the deployed jars"),
    FULL_DISK("this node's disk is nearly full"),
    REACHES_LESS("this node cannot reach a destination that others can"),
    UNDELIVERED("this node's entries do not reach others; check its network's MTU"),
    STARVED("this node is short of processor time"),
    SLOW_DISK("this node's disk is slow"),
    FAR("this node's links to the others are slow");

    public final String reason;

    Exit(String reason) {
      this.reason = reason;
    }
  }

  public static ClusterHealth initial(Member self) {
    return new ClusterHealth(
        self,
        Map.of(self.node(), new Node(self, NodeHealth.UNKNOWN)),
        Integer.MAX_VALUE,
        Room.ENOUGH,
        null);
  }

  public boolean disksAreQuick() {
    return up.values().stream().noneMatch(node -> node.nodeHealth().hasSlowDisk());
  }

  public boolean noOtherSyncIsLate() {
    return up.values().stream()
        .noneMatch(node -> node.nodeHealth().syncIsLate() && !node.member().equals(self));
  }

  public NodeHealth own() {
    Node node = of(self);
    return node == null ? NodeHealth.UNKNOWN : node.nodeHealth();
  }

  public List<Member> upAmong(Members members) {
    return members.slots().stream().filter(member -> of(member) != null).toList();
  }

  public boolean hasMajorityUp(Members members) {
    int count = 0;
    for (Member member : members.slots()) {
      count += of(member) == null ? 0 : 1;
    }
    return count >= members.majority();
  }

  /** Whether this node may write records that it could do without. */
  public boolean hasRoom() {
    return room.isEnough();
  }

  /** Whether a backup of a group with these members may take these entries. */
  public boolean hasRoomFor(Members members, List<Entry> entries, LongSupplier logPosition) {
    return hasRoom()
        || (tooManyAreShort(members) && room.allowsWhenNeeded(entries, logPosition.getAsLong()));
  }

  /** Whether a primary of a group with these members must refuse new commands. */
  public boolean lacksRoomFor(Members members) {
    return own().shortOfRoom() || tooManyAreShort(members);
  }

  /** The room that this node has, and enough of the members that are up to make a majority. */
  public DiskRoom diskRoomFor(Members members) {
    return new DiskRoom(
        sharedRoom(members, DiskRoom::forCommands),
        sharedRoom(members, DiskRoom::forOutcomes),
        sharedRoom(members, DiskRoom::forFreeing));
  }

  private long sharedRoom(Members members, ToLongFunction<DiskRoom> kind) {
    long[] rooms =
        members.slots().stream()
            .map(this::of)
            .filter(Objects::nonNull)
            .mapToLong(node -> kind.applyAsLong(node.nodeHealth().disk()))
            .sorted()
            .toArray();
    long own = kind.applyAsLong(own().disk());
    int needed = rooms.length - members.majority();
    return needed < 0 ? own : Math.min(own, rooms[needed]);
  }

  /** Whether so many members are short of room that the rest cannot commit. */
  private boolean tooManyAreShort(Members members) {
    List<Node> nodes = members.slots().stream().map(this::of).filter(Objects::nonNull).toList();
    long tight = nodes.stream().filter(node -> node.nodeHealth().shortOfRoom()).count();
    return tight > 0 && nodes.size() - tight < members.majority();
  }

  /** The highest feature level that a member supports; 0 if it is down. */
  public int featureLevelOf(Member member) {
    Node node = of(member);
    return node == null ? 0 : node.nodeHealth().featureLevel();
  }

  /** The lowest that a node which is up has named, or 0. A node that is starting names none. */
  public int lowestFeatureLevel() {
    return up.values().stream()
        .mapToInt(it -> it.nodeHealth().featureLevel())
        .filter(level -> level > 0)
        .min()
        .orElse(0);
  }

  /** Null if the member's node is down, or is back with another disk. */
  public @Nullable Node of(Member member) {
    Node node = up.get(member.node());
    return node != null && node.member().disk() == member.disk() ? node : null;
  }

  /** The lowest other node that has announced hand-overs, or {@link Integer#MAX_VALUE}. */
  public int lowestOtherHandingOver() {
    return up.values().stream()
        .filter(it -> !it.member().equals(self) && !it.nodeHealth().transferTargets().isEmpty())
        .mapToInt(it -> it.member().node())
        .min()
        .orElse(Integer.MAX_VALUE);
  }

  /** The groups that other nodes are about to hand to this one. */
  public IntStream comingGroups() {
    return announcedByOthers()
        .filter(target -> target.node() == self.node())
        .mapToInt(TransferTarget::group);
  }

  /** A node's load once the hand-overs that other nodes have announced are made. */
  public NodeLoad comingLoad(Node node) {
    NodeLoad load = node.nodeHealth().load();
    if (node.member().equals(self)) {
      return load;
    }
    List<TransferTarget> coming =
        announcedByOthers().filter(target -> target.node() == node.member().node()).toList();
    return load.plus(coming.size(), coming.stream().mapToLong(TransferTarget::offered).sum(), 0);
  }

  private Stream<TransferTarget> announcedByOthers() {
    return up.values().stream()
        .filter(giver -> !giver.member().equals(self))
        .flatMap(giver -> giver.nodeHealth().transferTargets().stream());
  }

  /** Whether the group's primary has announced that it will hand over to this node. */
  public boolean isTransferTarget(int group, @Nullable Member primary) {
    Node node = primary == null ? null : of(primary);
    return node != null
        && !node.nodeHealth().transferTargets().isEmpty()
        && node.nodeHealth().transferTargets().stream()
            .anyMatch(target -> target.group() == group && target.node() == self.node());
  }

  public Health healthOf(Member member) {
    Node node = of(member);
    return node == null ? Health.DOWN : node.health();
  }
}
