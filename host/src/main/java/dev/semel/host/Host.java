package dev.semel.host;

import dev.semel.engine.Engine;
import dev.semel.engine.request.Reply;
import dev.semel.engine.request.Request;
import dev.semel.host.disk.Mark;
import dev.semel.host.disk.Origin;
import dev.semel.host.disk.Replay;
import dev.semel.host.wire.Envelope;
import dev.semel.host.wire.Heartbeat;
import dev.semel.host.wire.SnapshotMessage;
import dev.semel.storage.DamagedDisk;
import dev.semel.vsr.ByteReader;
import dev.semel.vsr.Member;
import dev.semel.vsr.Message;
import dev.semel.vsr.MessageCodec;
import dev.semel.vsr.Provenance;
import dev.semel.vsr.StoredReplica;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One boot of one disk: all of a node's replicas. Any thread may call it. */
public final class Host implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Host.class);

  private record Delivery(int group, Message message) {}

  private final Context context;
  private final Witness witness;
  private final Shards shards;
  private final Control control;

  /** Nothing is said or heard until the record of this boot is durable. */
  private volatile boolean started;

  Host(Context context, Replay replay, boolean founding, SplittableRandom random) {
    this.context = context;
    witness = new Witness(replay.marks(), replay.restoredMillis());
    shards = new Shards(context, random);
    control = new Control(context, shards, witness, founding, random.split());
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
      Birth birth,
      Origin origin,
      Assignment assignment,
      Engine engine,
      HostSettings settings,
      HostPorts ports)
      throws DamagedDisk, IOException {
    return new Boot(node, birth, origin, settings, ports).run(cluster, assignment, engine);
  }

  /** This node and its disk. */
  public Member self() {
    return context.self;
  }

  /** How far this boot has durably written, or {@link Mark#NONE} until its record is durable. */
  public Mark mark() {
    return started ? context.mark() : Mark.NONE;
  }

  /**
   * Lets a group go on from copied files, if this node is a copy that no primary is catching up.
   *
   * @param wallMillis the time of the operator's command, the same for every node
   */
  public void acceptCopy(int group, long wallMillis) {
    control.onRestore(wallMillis);
    shards.on(group, place -> place.acceptCopy(wallMillis));
  }

  /**
   * Ends a stop for a lost commit, if this node's replica has stopped. The log of {@code keptNode}
   * goes on; every other node drops its replica, and copies that log. The kept node comes last.
   */
  public void resolveDivergence(int group, int keptNode, long wallMillis) {
    shards.on(group, place -> place.resolveDivergence(keptNode, wallMillis));
  }

  /** Answers exactly once: on the group's loop, or at once if too many requests wait for it. */
  public void submit(int group, Request request, Consumer<Reply> then) {
    shards.of(group).submit(group, request, then);
  }

  /** The node that leads a group, as of the last few milliseconds, or -1 if none is known here. */
  public int primary(int group) {
    return context.primaries.get(group);
  }

  /** Takes a frame that another host gave to its network. */
  public void receive(byte[] frame) {
    if (!started) {
      return;
    }
    try {
      ByteReader in = new ByteReader(frame);
      Envelope envelope = Envelope.readFrom(in);
      if (envelope.kind() == Envelope.Kind.HEARTBEAT) {
        control.onHeartbeat(envelope, Heartbeat.readFrom(in));
      } else if (envelope.toDisk() == context.self.disk() && witness.admits(envelope.mark())) {
        if (envelope.kind() == Envelope.Kind.REPLICATION) {
          deliverMessages(envelope.sender(), in);
        } else {
          deliverSnapshotMessage(envelope.sender(), in);
        }
      }
    } catch (ByteReader.Malformed e) {
      LOG.warn("dropped a frame that cannot be read: {}", e.getMessage());
    }
  }

  /** The connection that carried a node's heartbeats has closed. */
  public void onDisconnected(int node) {
    if (started) {
      control.onDisconnected(node);
    }
  }

  /** Follows a newer assignment, of as many groups as before. */
  public void follow(Assignment assignment) {
    context.assignment = assignment;
  }

  /** Starts to give up every primary, for good. {@link #status} shows when none is left. */
  public void handOverAll() {
    control.handOverAll();
  }

  public HostStatus status() {
    return new HostStatus(
        context.self.disk(),
        context.outlook.own(),
        shards.status(),
        context.log.bytesOnDisk(),
        context.ports.store().bytesOnDisk(),
        context.viewChanges.sum(),
        context.handOvers.sum());
  }

  /** Stops as a crash would, except that waiting requests are answered. */
  @Override
  public void close() {
    context.life.end();
    shards.forEach(Shard::close);
    context.log.close();
  }

  /** Called once the record of this boot is durable. */
  void start(Map<Integer, StoredReplica> replicas, Replay replay) {
    for (int group = 0; group < shards.groupCount(); group++) {
      Provenance provenance = replay.provenance(group);
      if (!provenance.equals(Provenance.ORIGINAL)) {
        shards.on(group, place -> place.rememberProvenance(provenance));
      }
    }
    replicas.forEach((group, stored) -> shards.on(group, place -> place.hold(stored)));
    replay
        .left()
        .forEach((group, members) -> shards.on(group, place -> place.rememberLeaving(members)));
    shards.forEach(Shard::start);
    control.start();
    started = true;
  }

  void onLogDurable() {
    shards.forEach(Shard::onLogDurable);
  }

  private void deliverMessages(Member from, ByteReader in) {
    Map<Shard, List<Delivery>> batches = new LinkedHashMap<>();
    while (in.hasMore()) {
      int group = readGroup(in);
      batches
          .computeIfAbsent(shards.of(group), _ -> new ArrayList<>())
          .add(new Delivery(group, MessageCodec.read(in)));
    }
    batches.forEach(
        (shard, batch) ->
            shard.loop.execute(
                () ->
                    batch.forEach(
                        next -> shard.group(next.group()).onMessage(from, next.message()))));
  }

  private void deliverSnapshotMessage(Member from, ByteReader in) {
    int group = readGroup(in);
    SnapshotMessage message = SnapshotMessage.readFrom(in);
    shards.on(group, place -> place.onSnapshotMessage(from, message));
  }

  private int readGroup(ByteReader in) {
    int group = in.varint32();
    if (group >= shards.groupCount()) {
      throw new ByteReader.Malformed("there is no group " + group);
    }
    return group;
  }
}
