package dev.semel.host.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.semel.base.ByteWriter;
import dev.semel.base.Interval;
import dev.semel.host.disk.DurablePosition;
import dev.semel.host.disk.LogRecord.Marks;
import dev.semel.host.disk.LogRecord.Restored;
import dev.semel.host.disk.RollbackDetector;
import dev.semel.host.port.Network;
import dev.semel.host.runtime.HostContext;
import dev.semel.host.runtime.RunClock;
import dev.semel.host.status.ClusterHealth;
import dev.semel.host.wire.Envelope;
import dev.semel.host.wire.Heartbeat;
import dev.semel.host.wire.NodeHealth;
import dev.semel.vsr.log.Member;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Heartbeats with the nodes that share a group with this one. Lives on the control loop. */
public final class FailureDetector {
  private static final long HEARTBEAT_NANOS = MILLISECONDS.toNanos(50);

  private static final class Neighbour {
    /** Who last spoke for the node, whether or not its messages are taken. */
    DurablePosition speaker = DurablePosition.NONE;

    DurablePosition vouched = DurablePosition.NONE;
    NodeHealth nodeHealth = NodeHealth.UNKNOWN;
    boolean admitted;
    boolean hearsUs;
    boolean wantsReplies;
    long silentAfterNanos;
  }

  private final HostContext context;
  private final RollbackDetector rollbackDetector;
  private final RunClock clock;
  private final Map<Integer, Neighbour> neighbours = new TreeMap<>();
  private final Interval heartbeats = new Interval(HEARTBEAT_NANOS);
  private Set<Integer> wanted = Set.of();

  /** Where the log ended after the marks were last written. */
  private long marksEnd;

  public FailureDetector(HostContext context, RollbackDetector rollbackDetector, RunClock clock) {
    this.context = context;
    this.rollbackDetector = rollbackDetector;
    this.clock = clock;
  }

  /** Sets the nodes to keep in touch with. Others are only answered. */
  public void want(Set<Integer> nodes) {
    wanted = nodes;
    nodes.forEach(this::neighbour);
    neighbours
        .entrySet()
        .removeIf(node -> !nodes.contains(node.getKey()) && !isAsking(node.getValue()));
  }

  /** Learns of an operator's restore, from the command or from a neighbour. */
  public void onRestore(long wallMillis) {
    if (wallMillis > rollbackDetector.restoredMillis()) {
      rollbackDetector.forgetAtRestore(wallMillis);
      context.append(List.of(new Restored(wallMillis)));
    }
  }

  public void onHeartbeat(Envelope envelope, Heartbeat heartbeat) {
    onRestore(heartbeat.restoredMillis());
    // A node that missed a restore would prove every restored disk old.
    DurablePosition remembered =
        heartbeat.restoredMillis() < rollbackDetector.restoredMillis()
            ? DurablePosition.NONE
            : heartbeat.remembered();
    boolean aboutUs = remembered.disk() == context.identity.disk();
    if (aboutUs && !context.identity.covers(remembered)) {
      context.lifecycle.endWithBadDisk(
          "it is an old copy: node " + envelope.fromNode() + " has seen writes that it lacks");
      return;
    }
    Neighbour from = neighbour(envelope.fromNode());
    boolean wasHeard = isHeard(from);
    DurablePosition vouched = aboutUs ? remembered : DurablePosition.NONE;
    boolean news =
        from.speaker.boot() != envelope.position().boot() || from.vouched.boot() != vouched.boot();
    from.speaker = envelope.position();
    from.vouched = vouched;
    from.nodeHealth = heartbeat.nodeHealth();
    from.admitted = rollbackDetector.admitsHeartbeat(envelope.position(), heartbeat.vouched());
    from.hearsUs = heartbeat.heardBoot() == context.identity.boot();
    from.wantsReplies = heartbeat.wantsReplies();
    from.silentAfterNanos = clock.nanos() + context.settings.silenceNanos();
    if (isHeard(from) && !wasHeard) {
      storeMarks(List.of(envelope.position()));
    }
    if (news || isHeard(from) != wasHeard) {
      send(envelope.fromNode(), from);
    }
    if (heartbeat.assignmentVersion() > context.assignment.version()) {
      context
          .ports
          .listener()
          .onNewerAssignment(envelope.fromNode(), heartbeat.assignmentVersion());
    }
  }

  /** A closed connection is as good as silence, and quicker. */
  public void onDisconnected(int node) {
    Neighbour neighbour = neighbours.get(node);
    if (neighbour != null) {
      neighbour.silentAfterNanos = 0;
    }
  }

  public void tick() {
    if (!heartbeats.take(clock.nanos())) {
      return;
    }
    neighbours.forEach(this::send);
    // Only along with other writes, or two idle nodes would note each other's notes for ever.
    if (context.log.appended() > marksEnd && context.clusterHealth.hasRoom()) {
      storeMarks(
          neighbours.values().stream()
              .filter(this::isHeard)
              .map(neighbour -> rollbackDetector.markOf(neighbour.speaker.disk()))
              .toList());
    }
  }

  /** The neighbours that this node hears and that hear it. */
  public Map<Integer, ClusterHealth.Node> up() {
    Map<Integer, ClusterHealth.Node> up = new TreeMap<>();
    neighbours.forEach(
        (node, neighbour) -> {
          if (isHeard(neighbour) && neighbour.hearsUs) {
            Member member = new Member(node, neighbour.speaker.disk());
            up.put(node, new ClusterHealth.Node(member, neighbour.nodeHealth));
          }
        });
    return up;
  }

  private void storeMarks(List<DurablePosition> marks) {
    marksEnd = context.append(List.of(new Marks(marks)));
  }

  private void send(int node, Neighbour to) {
    ByteWriter body = new ByteWriter(128);
    new Heartbeat(
            rollbackDetector.markOf(to.speaker.disk()),
            to.vouched,
            rollbackDetector.restoredMillis(),
            isHeard(to) ? to.speaker.boot() : 0,
            wanted.contains(node),
            context.assignment.version(),
            context.clusterHealth.own())
        .writeTo(body);
    context.send(new Member(node, 0), Network.HEARTBEAT_TRACK, Envelope.Kind.HEARTBEAT, body);
  }

  private boolean isHeard(Neighbour neighbour) {
    return neighbour.admitted && clock.nanos() < neighbour.silentAfterNanos;
  }

  private boolean isAsking(Neighbour neighbour) {
    return neighbour.wantsReplies && clock.nanos() < neighbour.silentAfterNanos;
  }

  private Neighbour neighbour(int node) {
    return neighbours.computeIfAbsent(node, _ -> new Neighbour());
  }
}
