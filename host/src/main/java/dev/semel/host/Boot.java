package dev.semel.host;

import dev.semel.base.ByteReader;
import dev.semel.host.disk.DiskOrigin;
import dev.semel.host.disk.LogRecord;
import dev.semel.host.disk.LogRecord.Entered;
import dev.semel.host.disk.LogRecord.Identity;
import dev.semel.host.disk.NodeLog;
import dev.semel.host.disk.Replay;
import dev.semel.host.port.Bootstrap;
import dev.semel.host.runtime.Lifecycle;
import dev.semel.rows.GroupChanges;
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
import java.util.TreeMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Prepares a disk for a host: replays its log, founds the groups if the disk is blank, and writes
 * the record of this boot.
 */
final class Boot implements SharedLog.Listener, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Boot.class);

  /** What a host starts from. */
  record Result(
      NodeLog log,
      Replay replay,
      Map<Integer, StoredReplica> replicas,
      boolean founding,
      SplittableRandom random) {}

  private final int node;
  private final Bootstrap bootstrap;
  private final DiskOrigin origin;
  private final SharedLog.Ports logPorts;
  private final StateStore store;
  private final Lifecycle lifecycle;
  private final SplittableRandom random;

  private final List<LogRecord> records = new ArrayList<>();

  /**
   * Groups that the log says were left, and that the store still holds. They are dropped only once
   * the replayed log is durable, because until then a power cut can undo the leaving.
   */
  private final List<Integer> leftGroups = new ArrayList<>();

  /** The open log, until {@link #record} leaves it to the host. */
  private @Nullable SharedLog log;

  private volatile Runnable onLogDurable = () -> {};

  /** What to do once the log is durable up to {@code bootRecordEnd}, which is written before it. */
  private volatile @Nullable Runnable start;

  private long bootRecordEnd;

  Boot(
      int node,
      Bootstrap bootstrap,
      DiskOrigin origin,
      SharedLog.Ports logPorts,
      StateStore store,
      Lifecycle lifecycle) {
    this.node = node;
    this.bootstrap = bootstrap;
    this.origin = origin;
    this.logPorts = logPorts;
    this.store = store;
    this.lifecycle = lifecycle;
    random = new SplittableRandom(logPorts.random().nextLong());
  }

  /** Opens and replays the log. It blocks while it reads. */
  Result recover(SharedLog.Sizes sizes, int groups) throws DamagedDisk, IOException {
    try {
      Replay replay = new Replay(store.checkpoints());
      log = SharedLog.open(logPorts, sizes, this, (chunk, _) -> replay.addChunk(chunk));
      return prepare(new NodeLog(identity(replay, log), log), replay, groups);
    } catch (CorruptStore | ByteReader.Malformed e) {
      throw new DamagedDisk(String.valueOf(e.getMessage()), e);
    }
  }

  /**
   * Writes the record of this boot. From then on the host must close the log.
   *
   * @param whenRecorded runs once that record is durable
   * @param whenDurable runs each time that more of the log is durable
   */
  void record(NodeLog opened, Executor writers, Runnable whenRecorded, Runnable whenDurable) {
    onLogDurable = whenDurable;
    // Nothing else appends yet, so any position beyond the replayed log covers the boot record.
    bootRecordEnd = opened.shared().appended() + 1;
    Runnable dropAndStart =
        () -> {
          leftGroups.forEach(store::drop);
          whenRecorded.run();
        };
    start = leftGroups.isEmpty() ? whenRecorded : () -> writers.execute(dropAndStart);
    opened.append(records);
    log = null;
  }

  /** Closes the log if the boot failed before {@link #record}. */
  @Override
  public void close() {
    if (log != null) {
      log.close();
    }
  }

  @Override
  public void onDurable(long position) {
    Runnable waiting = start;
    if (waiting != null && position >= bootRecordEnd) {
      start = null;
      waiting.run();
    }
    onLogDurable.run();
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

  private Result prepare(NodeLog opened, Replay replay, int groups) throws DamagedDisk {
    boolean founding = replay.identity() == null && !bootstrap.founders().isEmpty();
    records.add(opened.identity());
    Map<Integer, StoredReplica> replicas = founding ? found(opened.self()) : replay.replicas();

    // Drop the groups that only the store knows. A crash may have come after a group was stored and
    // before it was logged, or after it was left and before it was dropped.
    for (int group : List.copyOf(store.checkpoints().keySet())) {
      if (replicas.containsKey(group)) {
        continue;
      }
      if (replay.left().containsKey(group)) {
        leftGroups.add(group);
      } else {
        store.drop(group);
      }
    }

    if (replay.identity() != null && origin.showsCopyOf(opened.identity())) {
      markAsCopy(groups, replay);
    }
    return new Result(opened, replay, replicas, founding, random);
  }

  /**
   * Records that the disk is a copy, for every group. That includes the groups that it does not
   * hold, because the original may have joined them after the copy was taken.
   */
  private void markAsCopy(int groups, Replay replay) {
    LOG.warn("the data folder is a copy; it has no vote in a group until a primary catches it up");
    List<LogRecord> copyRecords = new ArrayList<>(List.of(new LogRecord.Copied()));
    for (int group = 0; group < groups; group++) {
      copyRecords.add(new LogRecord.Trust(group, replay.provenance(group).asCopy()));
    }
    copyRecords.forEach(replay::add);
    records.addAll(copyRecords);
  }

  /** A founder's store is empty, unless a restore has filled it for these very members. */
  private Map<Integer, StoredReplica> found(Member self) throws DamagedDisk {
    Map<Integer, StoredReplica> replicas = new TreeMap<>();
    Map<Integer, Checkpoint> restored = Map.copyOf(store.checkpoints());
    for (int group = 0; group < bootstrap.founders().size(); group++) {
      Members members = bootstrap.founders().get(group);
      if (members.contains(self)) {
        Checkpoint first = restored.getOrDefault(group, new Checkpoint(0, 0, members));
        if (bootstrap.restored()
            ? first.op() == 0 || first.view() != first.members().foundingView()
            : first.op() > 0) {
          throw new DamagedDisk("the log is gone, and the store is not as the cluster began");
        } else if (first.op() == 0) {
          store.write(group, first, new GroupChanges(List.of(), List.of(), 0));
        }
        StoredReplica stored = StoredReplica.of(first);
        replicas.put(group, stored);
        records.add(new Entered(group, stored.view(), first.op(), first.view()));
      }
    }
    store.flush();
    return replicas;
  }
}
