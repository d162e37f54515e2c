package dev.semel.host.runtime;

import dev.semel.base.ByteWriter;
import dev.semel.engine.Engine;
import dev.semel.host.disk.DurablePosition;
import dev.semel.host.disk.LogRecord;
import dev.semel.host.disk.LogRecord.Identity;
import dev.semel.host.port.Assignment;
import dev.semel.host.port.HostPorts;
import dev.semel.host.port.HostSettings;
import dev.semel.host.status.ClusterHealth;
import dev.semel.host.wire.FrameSender;
import dev.semel.storage.wal.SharedLog;
import dev.semel.vsr.log.Member;
import java.util.Arrays;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.LongAdder;

/** What all of a host's threads share. Each part is immutable or thread-safe. */
public final class HostContext {
  public final long cluster;
  public final Identity identity;
  public final Member self;
  public final Engine engine;
  public final HostSettings settings;
  public final HostPorts ports;
  public final Lifecycle lifecycle;
  public final SharedLog log;
  public final FrameSender frames;
  public final Executor readers;
  public final TimedTasks primariesReads;
  public final CheckpointWriters writers;
  public final SnapshotIntake snapshotIntake;
  public final LogRetention retention;
  public final LongAdder viewChanges = new LongAdder();
  public final LongAdder handOvers = new LongAdder();

  /** For each group, the node that is believed to lead it, or -1. */
  public final AtomicIntegerArray primaries;

  public volatile Assignment assignment;

  /** Written by the control loop alone. */
  public volatile ClusterHealth clusterHealth;

  public HostContext(
      long cluster,
      Identity identity,
      Assignment assignment,
      Engine engine,
      HostSettings settings,
      HostPorts ports,
      Lifecycle lifecycle,
      SharedLog log) {
    this.cluster = cluster;
    this.identity = identity;
    this.assignment = assignment;
    this.engine = engine;
    this.settings = settings;
    this.ports = ports;
    this.lifecycle = lifecycle;
    this.log = log;
    self = new Member(identity.node(), identity.disk());
    frames = new FrameSender(self.node(), this::position, ports.network());
    readers = lifecycle.bind(ports.readers());
    primariesReads = new TimedTasks(readers, ports.log().nanoTime());
    writers =
        new CheckpointWriters(
            lifecycle.bind(ports.writers()), lifecycle.bind(ports.highPriority()), settings);
    snapshotIntake = new SnapshotIntake(settings.snapshotBytesPerSecond(), ports.log().nanoTime());
    retention = new LogRetention(settings.spareBytes(), assignment.groups().size());
    clusterHealth = ClusterHealth.initial(self);
    int[] unknown = new int[assignment.groups().size()];
    Arrays.fill(unknown, -1);
    primaries = new AtomicIntegerArray(unknown);
  }

  /**
   * The executor for a snapshot's disk work. It has low priority, unless the group cannot commit
   * without the snapshot.
   */
  public Executor copiers(boolean urgent) {
    return lifecycle.bind(urgent ? ports.highPriority() : ports.copiers());
  }

  public long nanoTime() {
    return ports.log().nanoTime().getAsLong();
  }

  /** Writes records as one chunk, which a crash keeps whole or not at all. Returns its end. */
  public long append(Iterable<? extends LogRecord> records) {
    ByteWriter chunk = new ByteWriter();
    records.forEach(record -> record.writeTo(chunk));
    return log.append(chunk.array(), chunk.size());
  }

  public DurablePosition position() {
    return new DurablePosition(identity.disk(), identity.boot(), log.durable());
  }
}
