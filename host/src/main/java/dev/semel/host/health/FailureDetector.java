package dev.semel.host.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.semel.base.ByteWriter;
import dev.semel.format.FeatureLevel;
import dev.semel.host.disk.DurablePosition;
import dev.semel.host.disk.LogRecord.Restored;
import dev.semel.host.disk.NodeLog;
import dev.semel.host.disk.PositionRecorder;
import dev.semel.host.disk.RollbackDetector;
import dev.semel.host.policy.Policy.Health;
import dev.semel.host.port.Assignment;
import dev.semel.host.port.HostListener;
import dev.semel.host.port.Network;
import dev.semel.host.runtime.Lifecycle;
import dev.semel.host.runtime.Ticker;
import dev.semel.host.status.ClusterHealth;
import dev.semel.host.status.Hearing;
import dev.semel.host.status.KnownCluster;
import dev.semel.host.wire.Envelope;
import dev.semel.host.wire.FrameSender;
import dev.semel.host.wire.Heartbeat;
import dev.semel.host.wire.NodeHealth;
import dev.semel.vsr.log.Member;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Exchanges heartbeats with the nodes that share a group with this one, and decides which of them
 * are up. It runs on the control loop.
 */
public final class FailureDetector {
  private static final Logger LOG = LoggerFactory.getLogger(FailureDetector.class);

  public static final long HEARTBEAT_NANOS = Link.HEARTBEAT_NANOS;

  /**
   * On machines that are short of processors, nodes stand still for a moment now and then. Each
   * millisecond of this node's lag beyond the tolerated therefore allows this many more of silence.
   * Failing over would load the others until they fell silent too.
   */
  private static final long SILENCE_FOR_EACH_OF_LAG = 40;

  /**
   * Linux frees a dying process's memory before it closes its sockets, which can take a second. A
   * close arrives behind all that was sent, so it shows that no heartbeat was missed. A later one
   * may come from a connection that its sender had given up.
   */
  private static final long LATE_CLOSE_NANOS = MILLISECONDS.toNanos(2_000);

  /** A heartbeat is overdue after one part in so many of the allowed silence. */
  private static final int PARTS_OF_SILENCE = 3;

  private static final class Peer {
    /**
     * The disk, boot and position in the node's last heartbeat, whether or not that boot is
     * admitted.
     */
    DurablePosition lastPosition = DurablePosition.NONE;

    DurablePosition vouched = DurablePosition.NONE;
    NodeHealth nodeHealth = NodeHealth.UNKNOWN;
    final Link link;
    boolean admitted;
    boolean hearsUs;

    /** Whether the node has been heard since it was last found silent or disconnected. */
    boolean inTouch;

    boolean wantsReplies;
    long silentAfterNanos;

    /** When its next heartbeat is overdue, unless that has been reported. */
    long overdueNanos = Long.MAX_VALUE;

    /** When the node last fell silent. */
    long silentSinceNanos;

    /** Until when a close takes that silence back. */
    long lateCloseEndNanos;

    /** Until when its heartbeats are ignored, because a connection was lost. */
    long ignoredUntilNanos;

    /** Until when it counts as having just taken this node for dead. */
    long missedUsUntilNanos;

    /** Until when its heartbeats are needed, because a forwarded request waits for it. */
    long awaitedUntilNanos;

    Peer(long nowNanos) {
      link = new Link(nowNanos);
    }
  }

  private final KnownCluster cluster;
  private final NodeLog log;
  private final FrameSender frames;
  private final Lifecycle lifecycle;
  private final HostListener listener;
  private final long silenceNanos;

  private final RollbackDetector rollbackDetector;
  private final PositionRecorder recorder;
  private final Ticker clock;
  private final Map<Integer, Peer> peers = new TreeMap<>();
  private final Set<Integer> strangers = new HashSet<>();
  private Set<Integer> wanted = Set.of();

  public FailureDetector(
      KnownCluster cluster,
      NodeLog log,
      FrameSender frames,
      Lifecycle lifecycle,
      HostListener listener,
      long silenceNanos,
      RollbackDetector rollbackDetector,
      PositionRecorder recorder,
      Ticker clock) {
    this.cluster = cluster;
    this.log = log;
    this.frames = frames;
    this.lifecycle = lifecycle;
    this.listener = listener;
    this.silenceNanos = silenceNanos;

    this.rollbackDetector = rollbackDetector;
    this.recorder = recorder;
    this.clock = clock;
  }

  /** Sets the nodes to send heartbeats to. Any other node gets them only while it asks for them. */
  public void want(Set<Integer> nodes) {
    wanted = nodes;
    nodes.forEach(this::peer);
    peers.entrySet().removeIf(node -> !needsReplies(node.getKey()) && !isAsking(node.getValue()));
  }

  private boolean needsReplies(int node) {
    return wanted.contains(node)
        || cluster.sought.contains(node)
        || clock.nanos() < peer(node).awaitedUntilNanos;
  }

  public void onHeartbeat(Envelope envelope, Heartbeat heartbeat) {
    if (isOutdated(envelope.fromNode(), heartbeat)
        || !sharesHistory(envelope.fromNode(), heartbeat)) {
      return;
    }
    DurablePosition remembered = heartbeat.remembered();
    boolean aboutUs = remembered.disk() == log.identity().disk();
    if (aboutUs && !recorder.check(envelope.fromNode(), remembered, heartbeat.rememberedCheck())) {
      lifecycle.endWithBadDisk(
          "it is an old copy: node " + envelope.fromNode() + " has seen writes that it lacks");
      return;
    }
    Peer from = peer(envelope.fromNode());
    if (clock.nanos() < from.ignoredUntilNanos) {
      return;
    }
    noteIfSilent(envelope.fromNode(), from);
    boolean wasHeard = isHeard(from);
    DurablePosition vouched = aboutUs ? remembered : DurablePosition.NONE;
    boolean sameBoot = from.lastPosition.boot() == envelope.position().boot();
    boolean news = !sameBoot || from.vouched.boot() != vouched.boot();
    from.lastPosition = envelope.position();
    from.vouched = vouched;
    from.nodeHealth = heartbeat.nodeHealth();
    cluster.setLedGroups(envelope.fromNode(), heartbeat.ledGroups());
    from.admitted =
        rollbackDetector.admitsHeartbeat(
            envelope.position(), heartbeat.checkedOffset(), heartbeat.vouched());
    boolean hearsUs = heartbeat.heardBoot() == log.identity().boot();
    if (sameBoot && from.hearsUs && !hearsUs) {
      from.missedUsUntilNanos = clock.nanos() + Link.LONGEST_GAP_NANOS;
    }
    from.hearsUs = hearsUs;
    from.link.onHeartbeat(heartbeat, sameBoot, hearsUs, clock.nanos());
    from.link.sampleLoss(() -> frames.retransmissions(envelope.fromNode()), clock.nanos());
    cluster.setRoundTrip(envelope.fromNode(), from.link.meanRoundTripNanos());
    from.wantsReplies = heartbeat.wantsReplies();
    long allowedNanos = allowedSilenceNanos(from.link);
    from.silentAfterNanos = clock.nanos() + allowedNanos;
    from.overdueNanos = clock.nanos() + allowedNanos / PARTS_OF_SILENCE;
    if (isHeard(from) && !wasHeard) {
      from.inTouch = true;
      cluster.setSilent(envelope.fromNode(), false);
      recorder.store(List.of(envelope.position().disk()));
    }
    if (news || isHeard(from) != wasHeard) {
      send(envelope.fromNode(), from);
    }
    if (heartbeat.assignmentVersion() > cluster.assignment().version()) {
      listener.onNewerAssignment(envelope.fromNode(), heartbeat.assignmentVersion());
    }
  }

  /** Counts a node as down as soon as its connection closes, without waiting for the timeout. */
  public void onDisconnected(int node) {
    Peer peer = peers.get(node);
    if (peer != null) {
      noteIfSilent(node, peer);
      if (cluster.hasFallenSilent(node) && clock.nanos() < peer.lateCloseEndNanos) {
        cluster.setClosedLate(node);
      }
      peer.silentAfterNanos = 0;
      loseTouch(peer);
    }
  }

  /**
   * Counts a lost connection for heartbeats as a silence, which lasts at least one timeout. This
   * node may have been suspended for any time. The replicas must see that silence, and that of any
   * other node that has gone meanwhile, before they hear a disk that may be old.
   */
  public void onConnectionLost(int node, int channel) {
    Peer peer = peers.get(node);
    if (peer == null) {
      return;
    }
    if (channel != Network.HEARTBEAT_CHANNEL) {
      // The node stays up, or one whose large packets are lost would be deposed before it found
      // out.
      rollbackDetector.onLostTouch(peer.lastPosition.disk());
      return;
    }
    peer.silentAfterNanos = 0;
    noteIfSilent(node, peer);
    peer.lateCloseEndNanos = 0;
    if (cluster.hasFallenSilent(node)) {
      peer.ignoredUntilNanos = peer.silentSinceNanos + silenceNanos;
    }
  }

  /**
   * To be called before {@link #up} is published. A node that is down and not silent passes for one
   * that has closed its connection.
   */
  public void noteSilences() {
    peers.forEach(this::noteIfSilent);
  }

  /** To be called every {@link #HEARTBEAT_NANOS}. */
  public void sendHeartbeats() {
    cluster.sought.retainAll(cluster.assignment().ranks().keySet());
    cluster.sought.forEach(this::peer);
    for (Integer node; (node = cluster.askedAbout.pollFirst()) != null; ) {
      peer(node).awaitedUntilNanos = clock.nanos() + Link.LONGEST_GAP_NANOS;
    }
    peers.forEach(this::send);
    if (!wanted.isEmpty() && wanted.stream().map(this::peer).allMatch(this::isUp)) {
      rollbackDetector.onCheckedByAll();
    }
    if (cluster.health().hasRoom()) {
      recorder.storeIfChanged(
          peers.values().stream().filter(this::isHeard).map(it -> it.lastPosition.disk()).toList());
    }
  }

  /** The peers that this node hears and that hear it. */
  public Map<Integer, ClusterHealth.Node> up() {
    Map<Integer, ClusterHealth.Node> up = new TreeMap<>();
    peers.forEach(
        (node, peer) -> {
          if (isUp(peer)) {
            Member member = new Member(node, peer.lastPosition.disk());
            up.put(node, new ClusterHealth.Node(member, peer.nodeHealth));
          }
        });
    return up;
  }

  /**
   * The round trip within which half of the peers that are up answer. A lossy link counts as very
   * slow. A preferred node is far from the rest on purpose, so only its links to its equals count.
   */
  public long roundTripNanos() {
    long[] sorted =
        peers.values().stream()
            .filter(this::isUp)
            .map(peer -> peer.link)
            .mapToLong(link -> link.isLossy() ? Link.LONGEST_GAP_NANOS : link.roundTripNanos())
            .sorted()
            .toArray();
    long nanos = sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
    Assignment assignment = cluster.assignment();
    int rank = assignment.rankOf(cluster.self.node());
    if (nanos >= Link.LONGEST_GAP_NANOS
        || peers.keySet().stream().allMatch(node -> assignment.rankOf(node) <= rank)) {
      return nanos;
    }
    return Math.min(
        nanos,
        peers.entrySet().stream()
            .filter(peer -> isUp(peer.getValue()) && assignment.rankOf(peer.getKey()) <= rank)
            .mapToLong(peer -> peer.getValue().link.roundTripNanos())
            .min()
            .orElse(0));
  }

  /** How long this node has run, and for how much of that it has not heard each peer. */
  public Hearing hearing() {
    Map<Integer, Long> unheard = new TreeMap<>();
    peers.forEach(
        (node, peer) ->
            unheard.put(node, NANOSECONDS.toMillis(clock.nanos() - peer.link.heardNanos())));
    return new Hearing(
        NANOSECONDS.toMillis(clock.nanos()), unheard, cluster.health().lowestFeatureLevel());
  }

  /** Whether most peers have just said that they took this node for dead. */
  public boolean wasTakenForDead() {
    return peers.values().stream().filter(it -> clock.nanos() < it.missedUsUntilNanos).count()
        > peers.size() / 2;
  }

  /** Whether a peer has come, gone or reported urgent news since this judgement was made. */
  public boolean hasNewsSince(ClusterHealth judged) {
    int up = 1; // The judgement includes this node.
    for (Map.Entry<Integer, Peer> entry : peers.entrySet()) {
      Peer peer = entry.getValue();
      if (isUp(peer)) {
        up++;
        ClusterHealth.Node node = judged.of(new Member(entry.getKey(), peer.lastPosition.disk()));
        if (node == null || node.nodeHealth().differsUrgentlyFrom(peer.nodeHealth)) {
          return true;
        }
      }
    }
    return up != judged.up().size();
  }

  /** Names each peer that is still up, once for each of its heartbeats that is overdue. */
  public void takeOverdue(IntConsumer action) {
    peers.forEach(
        (node, peer) -> {
          if (isUp(peer) && clock.nanos() >= peer.overdueNanos) {
            peer.overdueNanos = Long.MAX_VALUE;
            action.accept(node);
          }
        });
  }

  /** When the first of the peers that are up will be overdue or down, unless it is heard again. */
  public long firstTimeoutNanos() {
    long first = Long.MAX_VALUE;
    for (Peer peer : peers.values()) {
      first =
          isUp(peer) ? Math.min(first, Math.min(peer.overdueNanos, peer.silentAfterNanos)) : first;
    }
    return first;
  }

  /** This release's first entry as a primary would halt such a node, so it joins none of them. */
  private boolean isOutdated(int node, Heartbeat heartbeat) {
    int level = heartbeat.nodeHealth().featureLevel();
    if (FeatureLevel.isOutdated(level) && strangers.add(node)) {
      LOG.error(
          "ignoring node {}: its release, of feature level {}, cannot share a cluster with this one;"
              + " stop every node of that release, and start it with this one",
          node,
          level);
    }
    return FeatureLevel.isOutdated(level);
  }

  /** A node of another history is a stranger, since every disk would look rolled back to it. */
  private boolean sharesHistory(int node, Heartbeat heartbeat) {
    long own = rollbackDetector.restoredMillis();
    boolean shares = rollbackDetector.joinsHistory(heartbeat.restoredMillis());
    if (shares && own != heartbeat.restoredMillis()) {
      log.append(List.of(new Restored(heartbeat.restoredMillis())));
    } else if (!shares && strangers.add(node)) {
      LOG.error(
          "ignoring node {}: an earlier release's `semel recover` left node {} out; stop that node,"
              + " and start it on an empty data folder",
          node,
          own < heartbeat.restoredMillis() ? cluster.self.node() : node);
    }
    return shares;
  }

  private long allowedSilenceNanos(Link link) {
    long lagNanos = Math.max(0, cluster.health().own().lagNanos() - Health.LAGGING_NANOS);
    // A lost heartbeat takes up to two round trips to be missed and sent again.
    long nanos =
        Math.max(
            silenceNanos + 2 * link.meanRoundTripNanos() + SILENCE_FOR_EACH_OF_LAG * lagNanos,
            link.toleratedGapNanos());
    return Math.max(silenceNanos, Math.min(nanos, Link.LONGEST_GAP_NANOS));
  }

  private void noteIfSilent(int node, Peer peer) {
    if (peer.inTouch && !isHeard(peer)) {
      cluster.setSilent(node, true);
      peer.silentSinceNanos = clock.nanos();
      peer.lateCloseEndNanos = clock.nanos() + LATE_CLOSE_NANOS;
      loseTouch(peer);
    }
  }

  private void loseTouch(Peer peer) {
    peer.inTouch = false;
    rollbackDetector.onLostTouch(peer.lastPosition.disk());
  }

  private boolean isUp(Peer peer) {
    return isHeard(peer) && peer.hearsUs;
  }

  private void send(int node, Peer to) {
    ByteWriter body = Envelope.newFrame();
    long wallMillis = cluster.clocks().ownMillis();
    int level = Math.min(cluster.health().own().featureLevel(), to.nodeHealth.featureLevel());
    new Heartbeat(
            wallMillis,
            rollbackDetector.positionOf(to.lastPosition.disk()),
            to.vouched,
            rollbackDetector.restoredMillis(),
            isHeard(to) ? to.lastPosition.boot() : 0,
            needsReplies(node),
            cluster.assignment().version(),
            cluster.health().own(),
            recorder.checkedBy(node),
            rollbackDetector.checkedOffsetOf(to.lastPosition.disk()),
            clock.nanos(),
            to.link.echoNanos(clock.nanos()),
            List.copyOf(cluster.ledGroups),
            level >= FeatureLevel.STORED_EFFECTS
                ? cluster.clocks().leads().ownStepsMillis(wallMillis)
                : 0)
        .writeTo(body);
    frames.send(new Member(node, 0), Network.HEARTBEAT_CHANNEL, Envelope.Kind.HEARTBEAT, body);
  }

  private boolean isHeard(Peer peer) {
    return peer.admitted && clock.nanos() < peer.silentAfterNanos;
  }

  private boolean isAsking(Peer peer) {
    return peer.wantsReplies && clock.nanos() < peer.silentAfterNanos;
  }

  private Peer peer(int node) {
    return peers.computeIfAbsent(node, _ -> new Peer(clock.nanos()));
  }
}
