package dev.semel.host.wire;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.host.policy.Policy.Health;
import dev.semel.primary.port.DiskRoom;
import java.util.List;

/**
 * A node's own report of its health, as sent in its heartbeats.
 *
 * @param diskNanos how long its disk has lately kept a sync or other work waiting
 * @param lagNanos how long its loops have lately waited for a processor each time
 * @param roundTripNanos how long a round trip to the nearest majority has lately taken
 * @param syncIsLate whether a sync of the log is late at this moment, which alone does not make the
 *     disk slow
 * @param canLead whether it has caught up, and has no reason to give up its groups
 * @param stable whether it has been well, and has kept up with its work, for long enough to take
 *     groups that are only spread
 * @param warm whether its code is compiled well enough to take a node's usual load
 * @param compiling whether it is not warm, and should get no further group just now
 * @param shortOfRoom whether it would have new commands refused, for want of memory or disk
 * @param featureLevel the highest that its release supports
 * @param transferTargets the hand-overs that it is about to make, or has just made
 * @param unreachable the destinations, or single addresses of them, whose probes fail. Those that
 *     fail for a peer and that this node does not declare follow, each with {@link #UNDECLARED}.
 * @param buildsKeyMaps whether a group that is about to be handed to it awaits its key maps. The
 *     {@link Heartbeat} carries this at its end, where an earlier release ignores it.
 */
public record NodeHealth(
    long diskNanos,
    long lagNanos,
    long roundTripNanos,
    boolean syncIsLate,
    boolean canLead,
    boolean stable,
    boolean warm,
    boolean compiling,
    boolean shortOfRoom,
    int featureLevel,
    NodeLoad load,
    List<TransferTarget> transferTargets,
    List<String> unreachable,
    DiskRoom disk,
    boolean buildsKeyMaps) {
  public static final String UNDECLARED = " (undeclared)";

  public static final NodeHealth UNKNOWN =
      new NodeHealth(
          0,
          0,
          0,
          false,
          false,
          false,
          false,
          false,
          false,
          0,
          NodeLoad.NONE,
          List.of(),
          List.of(),
          DiskRoom.AMPLE,
          false);

  public NodeHealth buildingKeyMaps() {
    return new NodeHealth(
        diskNanos,
        lagNanos,
        roundTripNanos,
        syncIsLate,
        canLead,
        stable,
        warm,
        compiling,
        shortOfRoom,
        featureLevel,
        load,
        transferTargets,
        unreachable,
        disk,
        true);
  }

  public boolean hasSlowDisk() {
    return diskNanos > Health.SLOW_NANOS;
  }

  /** What the node itself has probed and found unreachable. */
  public List<String> failedProbes() {
    return unreachable.stream().filter(name -> !name.endsWith(UNDECLARED)).toList();
  }

  /** Whether peers must act on the difference at once, and not with their next heartbeat. */
  public boolean differsUrgentlyFrom(NodeHealth other) {
    return canLead != other.canLead
        || syncIsLate != other.syncIsLate
        || buildsKeyMaps != other.buildsKeyMaps
        || !transferTargets.equals(other.transferTargets);
  }

  void writeTo(ByteWriter out) {
    out.varint(diskNanos).varint(lagNanos).varint(roundTripNanos).bool(syncIsLate);
    out.bool(canLead)
        .bool(stable)
        .bool(warm)
        .bool(compiling)
        .bool(shortOfRoom)
        .varint(featureLevel);
    load.writeTo(out);
    out.list(transferTargets, TransferTarget::writeTo);
    out.list(unreachable, (name, item) -> item.text(name));
    disk.writeTo(out);
  }

  static NodeHealth readFrom(ByteReader in) {
    return new NodeHealth(
        in.varint(),
        in.varint(),
        in.varint(),
        in.bool(),
        in.bool(),
        in.bool(),
        in.bool(),
        in.bool(),
        in.bool(),
        in.varint32(),
        NodeLoad.readFrom(in),
        in.list(TransferTarget::readFrom),
        in.list(ByteReader::text),
        DiskRoom.readFrom(in),
        false);
  }
}
