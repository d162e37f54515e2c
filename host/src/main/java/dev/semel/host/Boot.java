package dev.semel.host;

import dev.semel.base.ByteReader;
import dev.semel.engine.Engine;
import dev.semel.host.disk.DiskOrigin;
import dev.semel.host.disk.LogRecord;
import dev.semel.host.disk.LogRecord.Entered;
import dev.semel.host.disk.LogRecord.Identity;
import dev.semel.host.disk.Replay;
import dev.semel.host.port.Assignment;
import dev.semel.host.port.Bootstrap;
import dev.semel.host.port.HostPorts;
import dev.semel.host.port.HostSettings;
import dev.semel.host.runtime.HostContext;
import dev.semel.host.runtime.Lifecycle;
import dev.semel.storage.CorruptStore;
import dev.semel.storage.DamagedDisk;
import dev.semel.storage.StateStore;
import dev.semel.storage.wal.SharedLog;
import dev.semel.vsr.log.Checkpoint;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import dev.semel.vsr.port.StoredReplica;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns a disk into a running {@link Host}: replay, found if blank, record the boot, start. */
final class Boot implements SharedLog.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(Boot.class);

  private final int node;
  private final Bootstrap bootstrap;
  private final DiskOrigin origin;
  private final HostSettings settings;
  private final HostPorts ports;
  private final Lifecycle lifecycle;
  private final SplittableRandom random;

  private volatile @Nullable Host host;

  /** What to do once the log is durable up to {@code bootRecordEnd}, which is written before it. */
  private volatile @Nullable Runnable start;

  private long bootRecordEnd;

  Boot(int node, Bootstrap bootstrap, DiskOrigin origin, HostSettings settings, HostPorts ports) {
    this.node = node;
    this.bootstrap = bootstrap;
    this.origin = origin;
    this.settings = settings;
    this.ports = ports;
    lifecycle = new Lifecycle(ports.listener());
    random = new SplittableRandom(ports.log().random().nextLong());
  }

  Host run(long cluster, Assignment assignment, Engine engine) throws DamagedDisk, IOException {
    SharedLog log = null;
    boolean running = false;
    try {
      Replay replay = new Replay(ports.store().checkpoints());
      log =
          SharedLog.open(
              ports.log(), settings.logSizes(), this, (chunk, _) -> replay.addChunk(chunk));
      HostContext context =
          new HostContext(
              cluster, identity(replay, log), assignment, engine, settings, ports, lifecycle, log);
      Host opened = prepare(context, replay);
      running = true;
      return opened;
    } catch (CorruptStore | ByteReader.Malformed e) {
      throw new DamagedDisk(String.valueOf(e.getMessage()), e);
    } finally {
      if (!running && log != null) {
        log.close();
      }
    }
  }

  @Override
  public void onDurable(long position) {
    Runnable waiting = start;
    if (waiting != null && position >= bootRecordEnd) {
      start = null;
      waiting.run();
    }
    if (host != null) {
      host.onLogDurable();
    }
  }

  @Override
  public void onFailure(IOException cause) {
    lifecycle.endWith(cause);
  }

  private Identity identity(Replay replay, SharedLog log) throws IOException {
    long boot = random.nextLong() | 1;
    Identity stored = replay.identity();
    if (stored == null) {
      return new Identity(node, bootstrap.disk(), boot, List.of());
    }
    if (stored.node() != node) {
      throw new IOException("the data folder belongs to node " + stored.node() + ", not " + node);
    }
    return stored.reboot(boot, log.appended());
  }

  private Host prepare(HostContext context, Replay replay) throws DamagedDisk {
    Map<Integer, StoredReplica> replicas = replay.replicas();
    StateStore store = ports.store();
    // A crash may have come between storing a group and logging it, or leaving and dropping it.
    List.copyOf(store.checkpoints().keySet()).stream()
        .filter(group -> !replicas.containsKey(group))
        .forEach(store::drop);
    List<LogRecord> records = new ArrayList<>(List.of(context.identity));
    boolean founding = replay.identity() == null && !bootstrap.founders().isEmpty();
    if (founding) {
      found(context.self, replicas, records);
    }
    if (replay.identity() != null && origin.showsCopyOf(context.identity)) {
      markAsCopy(context.assignment.groups().size(), replay, records);
    }
    Host opened = new Host(context, replay, founding, random);
    host = opened;
    // Nothing else appends yet, so any position beyond the replayed log covers the boot record.
    bootRecordEnd = context.log.appended() + 1;
    start = () -> opened.start(replicas, replay);
    context.append(records);
    return opened;
  }

  /** Groups that the disk does not hold count too: the original may have joined them since. */
  private static void markAsCopy(int groups, Replay replay, List<LogRecord> records) {
    LOG.warn("the data folder is a copy; it has no vote in a group until a primary catches it up");
    List<LogRecord> marks = new ArrayList<>(List.of(new LogRecord.Copied()));
    for (int group = 0; group < groups; group++) {
      marks.add(new LogRecord.Trust(group, replay.provenance(group).asCopy()));
    }
    marks.forEach(replay::add);
    records.addAll(marks);
  }

  private void found(Member self, Map<Integer, StoredReplica> replicas, List<LogRecord> records) {
    for (int group = 0; group < bootstrap.founders().size(); group++) {
      Members members = bootstrap.founders().get(group);
      if (members.contains(self)) {
        StoredReplica stored = StoredReplica.of(new Checkpoint(0, 0, members));
        ports.store().write(group, stored.checkpoint(), List.of(), 0);
        replicas.put(group, stored);
        records.add(new Entered(group, stored.view(), 0, 0));
      }
    }
    ports.store().flush();
  }
}
