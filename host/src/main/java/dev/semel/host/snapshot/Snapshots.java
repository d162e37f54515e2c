package dev.semel.host.snapshot;

import dev.semel.base.ByteWriter;
import dev.semel.host.port.HostPorts;
import dev.semel.host.port.HostSettings;
import dev.semel.host.port.Network;
import dev.semel.host.runtime.GroupTasks;
import dev.semel.host.runtime.Lifecycle;
import dev.semel.host.runtime.StoreQueue;
import dev.semel.host.status.KnownCluster;
import dev.semel.host.wire.Envelope;
import dev.semel.host.wire.FrameSender;
import dev.semel.host.wire.SnapshotMessage;
import dev.semel.storage.StateStore;
import dev.semel.vsr.log.Member;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Makes the two ends of a node's snapshot transfers. Thread-safe. */
public final class Snapshots {
  private final KnownCluster cluster;
  private final FrameSender frames;
  private final StateStore store;
  private final Executor copiers;
  private final Executor urgentCopiers;
  private final SnapshotIntake intake;
  private final HostSettings settings;

  public Snapshots(
      KnownCluster cluster,
      FrameSender frames,
      Lifecycle lifecycle,
      HostSettings settings,
      HostPorts ports) {
    this.cluster = cluster;
    this.frames = frames;
    store = ports.store();
    copiers = lifecycle.bind(ports.copiers());
    urgentCopiers = lifecycle.bind(ports.urgentCopiers());
    intake =
        new SnapshotIntake(
            settings.snapshotBytesPerSecond(), settings.copyRates(), ports.log().nanoTime());
    this.settings = settings;
  }

  public SnapshotSource sourceFor(SnapshotSource.Owner group, GroupTasks tasks) {
    return new SnapshotSource(
        group, tasks, sender(tasks), store, urgent -> queue(tasks, urgent), settings);
  }

  /** Starts to fetch a snapshot, or returns null if the node fetches enough of them already. */
  public @Nullable SnapshotReceiver fetch(
      SnapshotReceiver.Owner group, GroupTasks tasks, Member source, boolean urgent) {
    return intake.tryBegin(source, urgent)
        ? new SnapshotReceiver(
            group,
            tasks,
            sender(tasks),
            store,
            queue(tasks, urgent),
            intake,
            cluster,
            source,
            urgent)
        : null;
  }

  /** A snapshot's disk work has low priority, unless the group cannot commit without it. */
  private StoreQueue queue(GroupTasks tasks, boolean urgent) {
    return new StoreQueue(urgent ? urgentCopiers : copiers, tasks);
  }

  private BiConsumer<Member, SnapshotMessage> sender(GroupTasks tasks) {
    return (to, message) -> {
      ByteWriter body = Envelope.newFrame().varint(tasks.group());
      message.writeTo(body);
      frames.send(to, Network.SNAPSHOT_CHANNEL, Envelope.Kind.SNAPSHOT, body);
    };
  }
}
