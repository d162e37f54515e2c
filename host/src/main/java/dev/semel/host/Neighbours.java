package dev.semel.host;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.semel.host.disk.LogRecord.Marks;
import dev.semel.host.disk.LogRecord.Restored;
import dev.semel.host.disk.Mark;
import dev.semel.host.port.Network;
import dev.semel.host.wire.Condition;
import dev.semel.host.wire.Envelope;
import dev.semel.host.wire.Heartbeat;
import dev.semel.vsr.ByteWriter;
import dev.semel.vsr.Cadence;
import dev.semel.vsr.Member;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Heartbeats with the nodes that share a group with this one. Lives on the control loop. */
final class Neighbours {
  private static final long HEARTBEAT_NANOS = MILLISECONDS.toNanos(50);

  private static final class Neighbour {
    /** Who last spoke for the node, whether or not its messages are taken. */
    Mark speaker = Mark.NONE;

    Mark vouched = Mark.NONE;
    Condition condition = Condition.UNKNOWN;
    boolean admitted;
    boolean hearsUs;
    boolean wantsReplies;
    long silentAfterNanos;
  }

  private final Context context;
  private final Witness witness;
  private final RunClock clock;
  private final Map<Integer, Neighbour> neighbours = new TreeMap<>();
  private final Cadence heartbeats = new Cadence(HEARTBEAT_NANOS);
  private Set<Integer> wanted = Set.of();

  /** Where the log ended after the marks were last written. */
  private long marksEnd;

  Neighbours(Context context, Witness witness, RunClock clock) {
    this.context = context;
    this.witness = witness;
    this.clock = clock;
  }

  /** Sets the nodes to keep in touch with. Others are only answered. */
  void want(Set<Integer> nodes) {
    wanted = nodes;
    nodes.forEach(this::neighbour);
    neighbours
        .entrySet()
        .removeIf(node -> !nodes.contains(node.getKey()) && !isAsking(node.getValue()));
  }

  /** Learns of an operator's restore, from the command or from a neighbour. */
  void onRestore(long wallMillis) {
    if (wallMillis > witness.restoredMillis()) {
      witness.forgetAtRestore(wallMillis);
      context.append(List.of(new Restored(wallMillis)));
    }
  }

  void onHeartbeat(Envelope envelope, Heartbeat heartbeat) {
    onRestore(heartbeat.restoredMillis());
    // A node that missed a restore would prove every restored disk old.
    Mark remembered =
        heartbeat.restoredMillis() < witness.restoredMillis() ? Mark.NONE : heartbeat.remembered();
    boolean aboutUs = remembered.disk() == context.identity.disk();
    if (aboutUs && !context.identity.covers(remembered)) {
      context.life.endWithBadDisk(
          "it is an old copy: node " + envelope.fromNode() + " has seen writes that it lacks");
      return;
    }
    Neighbour from = neighbour(envelope.fromNode());
    boolean wasHeard = isHeard(from);
    Mark vouched = aboutUs ? remembered : Mark.NONE;
    boolean news =
        from.speaker.boot() != envelope.mark().boot() || from.vouched.boot() != vouched.boot();
    from.speaker = envelope.mark();
    from.vouched = vouched;
    from.condition = heartbeat.condition();
    from.admitted = witness.admitsHeartbeat(envelope.mark(), heartbeat.vouched());
    from.hearsUs = heartbeat.heardBoot() == context.identity.boot();
    from.wantsReplies = heartbeat.wantsReplies();
    from.silentAfterNanos = clock.nanos() + context.settings.silenceNanos();
    if (isHeard(from) && !wasHeard) {
      storeMarks(List.of(envelope.mark()));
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
  void onDisconnected(int node) {
    Neighbour neighbour = neighbours.get(node);
    if (neighbour != null) {
      neighbour.silentAfterNanos = 0;
    }
  }

  void tick() {
    if (!heartbeats.take(clock.nanos())) {
      return;
    }
    neighbours.forEach(this::send);
    // Only along with other writes, or two idle nodes would note each other's notes for ever.
    if (context.log.appended() > marksEnd && context.outlook.hasRoom()) {
      storeMarks(
          neighbours.values().stream()
              .filter(this::isHeard)
              .map(neighbour -> witness.markOf(neighbour.speaker.disk()))
              .toList());
    }
  }

  /** The neighbours that this node hears and that hear it. */
  Map<Integer, Outlook.Node> up() {
    Map<Integer, Outlook.Node> up = new TreeMap<>();
    neighbours.forEach(
        (node, neighbour) -> {
          if (isHeard(neighbour) && neighbour.hearsUs) {
            Member member = new Member(node, neighbour.speaker.disk());
            up.put(node, new Outlook.Node(member, neighbour.condition));
          }
        });
    return up;
  }

  private void storeMarks(List<Mark> marks) {
    marksEnd = context.append(List.of(new Marks(marks)));
  }

  private void send(int node, Neighbour to) {
    ByteWriter body = new ByteWriter(128);
    new Heartbeat(
            witness.markOf(to.speaker.disk()),
            to.vouched,
            witness.restoredMillis(),
            isHeard(to) ? to.speaker.boot() : 0,
            wanted.contains(node),
            context.assignment.version(),
            context.outlook.own())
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
