package dev.semel.host;

import dev.semel.base.ByteReader;
import dev.semel.engine.Engine;
import dev.semel.host.archive.Archiver;
import dev.semel.host.archive.Drain;
import dev.semel.host.disk.DiskOrigin;
import dev.semel.host.disk.DurablePosition;
import dev.semel.host.disk.NodeLog;
import dev.semel.host.disk.PositionRecorder;
import dev.semel.host.disk.Replay;
import dev.semel.host.disk.RollbackDetector;
import dev.semel.host.loop.GroupLoops;
import dev.semel.host.port.ArchivePorts;
import dev.semel.host.port.Assignment;
import dev.semel.host.port.Bootstrap;
import dev.semel.host.port.HostPorts;
import dev.semel.host.port.HostSettings;
import dev.semel.host.port.SealNote;
import dev.semel.host.runtime.CheckpointWriters;
import dev.semel.host.runtime.Lifecycle;
import dev.semel.host.runtime.StoreReaders;
import dev.semel.host.runtime.TimedTasks;
import dev.semel.host.status.ArchiveStatus;
import dev.semel.host.status.Hearing;
import dev.semel.host.status.HostStatus;
import dev.semel.host.status.KnownCluster;
import dev.semel.host.status.MemberClocks;
import dev.semel.host.wire.ArchiveNews;
import dev.semel.host.wire.Envelope;
import dev.semel.host.wire.FrameSender;
import dev.semel.host.wire.Heartbeat;
import dev.semel.host.wire.Parcel;
import dev.semel.host.wire.SnapshotMessage;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.storage.DamagedDisk;
import dev.semel.storage.KeyMapUse;
import dev.semel.storage.StateStore;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Provenance;
import dev.semel.vsr.message.MessageCodec;
import dev.semel.vsr.port.StoredReplica;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** All of a node's replicas, for one boot of one disk. Any thread may call it. */
public final class Host implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Host.class);
  private static final GroupReply SEALED =
      new GroupReply.Failure(
          GroupReply.Problem.NO_MAJORITY,
          "a restore has taken over from this cluster; send requests to the restored one");

  private static final GroupReply DRAINING =
      new GroupReply.Failure(
          GroupReply.Problem.NO_MAJORITY, "a restore is taking over from this cluster");

  private final KnownCluster cluster;
  private final NodeLog log;
  private final StateStore store;
  private final Lifecycle lifecycle;
  private final CheckpointWriters writers;
  private final RollbackDetector rollbackDetector;
  private final GroupLoops groupLoops;
  private final ControlLoop control;
  private final @Nullable Archiver archiver;
  private final SealNote sealNote;

  /** Whether a restore has taken over from this cluster, which has ended the host. */
  private volatile boolean sealed;

  /** The host sends and accepts no frame until the record of this boot is durable. */
  private volatile boolean started;

  private Host(
      Boot.Result found,
      KnownCluster cluster,
      Engine engine,
      Lifecycle lifecycle,
      HostSettings settings,
      HostPorts ports) {
    this.cluster = cluster;
    this.lifecycle = lifecycle;
    log = found.log();
    store = ports.store();
    sealNote = ports.sealNote();
    Replay replay = found.replay();
    FrameSender frames = new FrameSender(cluster.self.node(), log::position, ports.network());
    if (IntStream.range(0, cluster.groupCount())
        .allMatch(group -> replay.provenance(group).copy())) {
      frames.beginAsIdleCopy();
    }
    writers =
        new CheckpointWriters(
            lifecycle.bind(ports.writers()), lifecycle.bind(ports.highPriority()), settings);
    TimedTasks reads = new TimedTasks(lifecycle.bind(ports.readers()), ports.log().nanoTime());
    rollbackDetector =
        new RollbackDetector(
            replay.positions(),
            replay.peerChecks(),
            replay.restoredMillis(),
            found.replicas().isEmpty());
    ArchivePorts archive = ports.archive();
    archiver =
        archive == null
            ? null
            : new Archiver(
                cluster, frames, lifecycle, ports, archive, found.random().split(), this::onSealed);
    groupLoops =
        new GroupLoops(
            cluster,
            log.shared(),
            frames,
            writers,
            new StoreReaders(reads),
            engine,
            archiver,
            lifecycle,
            settings,
            ports,
            found.random());
    control =
        new ControlLoop(
            cluster,
            log,
            frames,
            rollbackDetector,
            new PositionRecorder(log, rollbackDetector, replay.ownChecks()),
            groupLoops,
            writers,
            reads,
            engine,
            lifecycle,
            settings,
            ports,
            found.founding(),
            found.random().split());
  }

  /**
   * Reads the log and starts the replicas. It blocks while it reads.
   *
   * @param cluster the cluster's identity, which is part of every effect ID
   * @throws DamagedDisk if the node must take a new identity
   * @throws IOException if the disk fails, has a newer format, or belongs to another node
   */
  public static Host open(
      long cluster,
      int node,
      Bootstrap bootstrap,
      DiskOrigin origin,
      Assignment assignment,
      Engine engine,
      HostSettings settings,
      HostPorts ports)
      throws DamagedDisk, IOException {
    Lifecycle lifecycle = new Lifecycle(ports.listener());
    try (Boot boot = new Boot(node, bootstrap, origin, ports.log(), ports.store(), lifecycle)) {
      Boot.Result found = boot.recover(settings.logSizes(), assignment.groups().size());
      KnownCluster known =
          new KnownCluster(
              cluster,
              found.log().self(),
              assignment,
              new MemberClocks(
                  found.log().self().node(), ports.wallMillis(), ports.log().nanoTime()));
      Host host = new Host(found, known, engine, lifecycle, settings, ports);
      boot.record(
          found.log(),
          host.writers,
          () -> host.start(found.replicas(), found.replay()),
          host.groupLoops::onLogDurable);
      if (host.sealNote.exists()) {
        host.stopServing();
      }
      return host;
    }
  }

  /** This node and its disk. */
  public Member self() {
    return cluster.self;
  }

  /**
   * How far this boot has durably written, or {@link DurablePosition#NONE} until its record is
   * durable.
   */
  public DurablePosition position() {
    return started ? log.position() : DurablePosition.NONE;
  }

  /**
   * Answers exactly once, perhaps inside this call: on the loop that then holds the group, or at
   * once if too many requests wait for it. On the group's own loop it needs no other thread.
   */
  public void submit(int group, GroupRequest request, Consumer<GroupReply> then) {
    if (sealed) {
      then.accept(SEALED);
    } else if (archiver != null
        && archiver.drain.number() != 0
        && (request instanceof GroupRequest.Command || request instanceof GroupRequest.Query)) {
      then.accept(DRAINING);
    } else {
      groupLoops.submit(group, request, then);
    }
  }

  /** The index of the loop that should read a group's requests. It may change at any moment. */
  public int loopOf(int group) {
    return groupLoops.loopOf(group);
  }

  /** Puts a group on a loop, from which the host's own rule may move it again. */
  public void move(int group, int loop) {
    groupLoops.move(group, loop);
  }

  /** The node that leads a group, as of the last few milliseconds, or -1 if none is known here. */
  public int primary(int group) {
    return sealed ? cluster.self.node() : cluster.primary(group);
  }

  /**
   * Takes a frame that another host gave to its network, and keeps no reference to it. The groups'
   * channels must be read on the first loop.
   */
  public void receive(byte[] frame, int length) {
    if (!started) {
      return;
    }
    try {
      ByteReader in = new ByteReader(frame, 0, length);
      Envelope envelope = Envelope.readFrom(in);
      if (envelope.kind() == Envelope.Kind.HEARTBEAT) {
        control.onHeartbeat(envelope, Heartbeat.readFrom(in));
      } else if (envelope.kind() == Envelope.Kind.PARCELS) {
        // Nodes that share no group do not know each other's disks, and a parcel is no vote.
        while (in.hasMore()) {
          groupLoops.deliver(readGroup(in), Parcel.readFrom(in));
        }
      } else if (envelope.toDisk() == cluster.self.disk()
          && rollbackDetector.admits(envelope.position())) {
        if (envelope.kind() == Envelope.Kind.REPLICATION) {
          deliverMessages(envelope.sender(), in, frame);
        } else if (envelope.kind() == Envelope.Kind.SNAPSHOT) {
          deliverSnapshotMessage(envelope.sender(), in);
        } else if (archiver != null) {
          archiver.onNews(envelope.fromNode(), ArchiveNews.readFrom(in));
        }
      }
    } catch (ByteReader.Malformed e) {
      LOG.warn("dropped a frame that cannot be read: {}", e.getMessage());
    }
  }

  /** A node has closed the connection that carried its heartbeats, after the last of them. */
  public void onDisconnected(int node) {
    if (started) {
      control.onDisconnected(node);
    }
  }

  /** A node's connection has ended without its close, so its last frames may have been lost. */
  public void onConnectionLost(int node, int channel) {
    if (started) {
      control.onConnectionLost(node, channel);
    }
  }

  /** Follows a newer assignment, of as many groups as before. */
  public void follow(Assignment assignment) {
    cluster.follow(assignment);
  }

  /**
   * Starts to hand over every group that this node leads, and takes no more. {@link #status} shows
   * when none is left.
   */
  public void handOverAll() {
    control.handOverAll();
  }

  public HostStatus status() {
    return new HostStatus(
        cluster.self.disk(),
        cluster.health().own(),
        sealed ? List.of() : groupLoops.status(),
        log.shared().bytesOnDisk(),
        store.bytesOnDisk(),
        cluster.viewChanges.sum(),
        cluster.handOvers.sum());
  }

  public KeyMapUse keyMapUse() {
    return store.keyMapUse();
  }

  /** See {@link StateStore#groupBytes}. */
  public Map<Integer, Long> groupBytes() {
    return store.groupBytes();
  }

  /** See {@link MemberClocks#passedMillis}. */
  public long passedMillis() {
    return cluster.clocks().passedMillis();
  }

  /** See {@link MemberClocks#likeliestMillis}. */
  public long likeliestMillis() {
    return cluster.clocks().likeliestMillis();
  }

  /** See {@link KnownCluster#hears}. */
  public boolean hears(int node) {
    return cluster.hears(node);
  }

  public Hearing hearing() {
    return cluster.hearing;
  }

  public ArchiveStatus archiveStatus() {
    return archiveStatusWith(Map.of());
  }

  /** The same for a restore, which has heard these nodes itself. It reads other groups' logs. */
  public CompletableFuture<ArchiveStatus> archiveStatusBeside(Set<Integer> heard) {
    return sealed
        ? CompletableFuture.completedFuture(archiveStatus())
        : groupLoops.ungatedOps(heard).thenApply(this::archiveStatusWith);
  }

  private ArchiveStatus archiveStatusWith(Map<Integer, Long> ungatedOps) {
    return (archiver == null ? ArchiveStatus.NONE : archiver.status())
        .with(sealed ? List.of() : groupLoops.archiveReports(), ungatedOps, sealed);
  }

  /** See {@link Drain#renew}. A node with no archive has nothing to drain into. */
  public Drain.Progress drain() {
    return archiver == null
        ? new Drain.Progress(cluster.groupCount(), List.of(), false, 0)
        : archiver.drain.renew();
  }

  /** A restore has taken over, so the host serves nothing more, even after a restart. */
  public void onSealed() {
    stopServing();
    sealNote.write();
  }

  private void stopServing() {
    sealed = true;
    lifecycle.end();
    groupLoops.close();
  }

  /** Stops as a crash would, except that waiting requests are answered. */
  @Override
  public void close() {
    lifecycle.end();
    groupLoops.close();
    log.shared().close();
  }

  /** Called once the record of this boot is durable. */
  private void start(Map<Integer, StoredReplica> replicas, Replay replay) {
    for (int group = 0; group < cluster.groupCount(); group++) {
      Provenance provenance = replay.provenance(group);
      if (!provenance.equals(Provenance.ORIGINAL)) {
        groupLoops.on(group, local -> local.rememberProvenance(provenance));
      }
    }
    replicas.forEach((group, stored) -> groupLoops.on(group, local -> local.hold(stored)));
    replay
        .left()
        .forEach((group, members) -> groupLoops.on(group, local -> local.rememberLeaving(members)));
    groupLoops.start(control::start);
    if (archiver != null) {
      archiver.start();
    }
    started = true;
  }

  private void deliverMessages(Member from, ByteReader in, byte[] frame) {
    while (in.hasMore()) {
      groupLoops.deliver(readGroup(in), from, MessageCodec.readInPlace(in, frame));
    }
    groupLoops.afterFrame(from.node());
  }

  private void deliverSnapshotMessage(Member from, ByteReader in) {
    int group = readGroup(in);
    SnapshotMessage message = SnapshotMessage.readFrom(in);
    groupLoops.on(group, local -> local.onSnapshotMessage(from, message));
  }

  private int readGroup(ByteReader in) {
    int group = in.varint32();
    if (group >= cluster.groupCount()) {
      throw new ByteReader.Malformed("there is no group " + group);
    }
    return group;
  }
}
