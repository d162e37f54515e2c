package dev.semel.host.disk;

import dev.semel.base.ByteReader;
import dev.semel.host.disk.LogRecord.Appended;
import dev.semel.host.disk.LogRecord.CheckedOffsets;
import dev.semel.host.disk.LogRecord.Copied;
import dev.semel.host.disk.LogRecord.Entered;
import dev.semel.host.disk.LogRecord.Identity;
import dev.semel.host.disk.LogRecord.Left;
import dev.semel.host.disk.LogRecord.PeerPositions;
import dev.semel.host.disk.LogRecord.Restored;
import dev.semel.host.disk.LogRecord.Trust;
import dev.semel.storage.DamagedDisk;
import dev.semel.vsr.log.Checkpoint;
import dev.semel.vsr.log.Entry;
import dev.semel.vsr.log.Members;
import dev.semel.vsr.log.Provenance;
import dev.semel.vsr.port.StoredReplica;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Rebuilds a host's durable state from its log, on top of the store's checkpoints. */
public final class Replay {
  private final Map<Integer, Checkpoint> checkpoints;
  private final Map<Integer, GroupLog> groups = new TreeMap<>();
  private final Map<Integer, Members> left = new TreeMap<>();
  private final Map<Long, DurablePosition> positions = new LinkedHashMap<>();
  private final Map<Long, DurablePosition> peerChecks = new LinkedHashMap<>();
  private final Map<Integer, Long> ownChecks = new TreeMap<>();
  private final Map<Integer, Provenance> provenances = new TreeMap<>();
  private long restoredMillis;
  private @Nullable Identity identity;

  public Replay(Map<Integer, Checkpoint> checkpoints) {
    this.checkpoints = checkpoints;
  }

  public void addChunk(byte[] chunk) {
    for (ByteReader in = new ByteReader(chunk); in.hasMore(); ) {
      add(LogRecord.readFrom(in));
    }
  }

  public void add(LogRecord next) {
    switch (next) {
      case Trust record -> provenances.put(record.group(), record.provenance());
      case Restored record -> {
        if (record.wallMillis() > restoredMillis) {
          restoredMillis = record.wallMillis();
          forgetPeers();
        }
      }
      case Copied _ -> forgetPeers();
      case Appended record -> group(record.group()).add(record);
      case Entered record -> {
        left.remove(record.group());
        group(record.group()).add(record);
      }
      case Left record -> {
        groups.remove(record.group());
        left.put(record.group(), record.members());
      }
      case PeerPositions record ->
          record.positions().forEach(position -> positions.put(position.disk(), position));
      case CheckedOffsets record -> {
        ownChecks.putAll(record.own());
        record.peers().forEach(check -> peerChecks.put(check.disk(), check));
      }
      case Identity record -> identity = record;
    }
  }

  /** Null if the disk is blank. */
  public @Nullable Identity identity() {
    return identity;
  }

  public Collection<DurablePosition> positions() {
    return positions.values();
  }

  /** The latest checked offsets that other disks have sent. */
  public Collection<DurablePosition> peerChecks() {
    return peerChecks.values();
  }

  /** This disk's checked offsets, by the node that checked it. */
  public Map<Integer, Long> ownChecks() {
    return ownChecks;
  }

  /** See {@link Restored}; 0 if the data never went through that command. */
  public long restoredMillis() {
    return restoredMillis;
  }

  public Provenance provenance(int group) {
    return provenances.getOrDefault(group, Provenance.ORIGINAL);
  }

  /** The groups that this disk has left, and the members that it left them to. */
  public Map<Integer, Members> left() {
    return left;
  }

  /**
   * The replicas that this disk holds. A group that only the store knows had not yet begun to act.
   *
   * @throws DamagedDisk if the log and the store do not fit together
   */
  public Map<Integer, StoredReplica> replicas() throws DamagedDisk {
    if (identity == null && checkpoints.values().stream().anyMatch(stored -> stored.op() > 0)) {
      throw new DamagedDisk("the store holds data, but the log is gone");
    }
    Map<Integer, StoredReplica> replicas = new TreeMap<>();
    for (Map.Entry<Integer, GroupLog> group : groups.entrySet()) {
      Checkpoint checkpoint = checkpoints.get(group.getKey());
      if (checkpoint == null) {
        throw new DamagedDisk("the store has lost group " + group.getKey());
      }
      replicas.put(group.getKey(), group.getValue().onTopOf(checkpoint, group.getKey()));
    }
    return replicas;
  }

  private void forgetPeers() {
    positions.clear();
    peerChecks.clear();
  }

  private GroupLog group(int group) {
    return groups.computeIfAbsent(group, _ -> new GroupLog());
  }

  private static final class GroupLog {
    /** Each follows on from the one before. */
    private final List<Entry> entries = new ArrayList<>();

    private long view = -1;
    private long commit;

    /** The furthest commit that an {@link Entered} names. */
    private long namedOp;

    private long namedView;

    void add(Entered record) {
      view = Math.max(view, record.view());
      if (record.commit() > namedOp) {
        namedOp = record.commit();
        namedView = record.commitView();
      }
      commit = Math.max(commit, record.commit());
    }

    void add(Appended record) {
      commit = Math.max(commit, record.commit());
      Entry entry = record.entry();
      // Entries are written again before their segment is freed, and such a duplicate must not
      // truncate the entries that follow it.
      if (holds(entry.op(), entry.view())
          && entries.get((int) indexOf(entry.op())).hash() == entry.hash()) {
        return;
      }
      int kept = holds(entry.op() - 1, entry.previousView()) ? (int) indexOf(entry.op()) : 0;
      entries.subList(kept, entries.size()).clear();
      entries.add(entry);
    }

    StoredReplica onTopOf(Checkpoint checkpoint, int group) throws DamagedDisk {
      long next = indexOf(checkpoint.op() + 1);
      // What does not follow on from the checkpoint was overtaken by a snapshot.
      boolean follows =
          next >= 0
              && next < entries.size()
              && entries.get((int) next).previousView() == checkpoint.view()
              && entries.get((int) next).follows(checkpoint.hash());
      List<Entry> above = follows ? entries.subList((int) next, entries.size()) : List.of();
      // Detect a store that was rolled back to before a snapshot. It may still fit the uncommitted
      // entries that the snapshot replaced, but those do not include the commit that a later record
      // names.
      boolean superseded = namedOp > checkpoint.op() && !holds(namedOp, namedView);
      if (view < 0 || superseded || commit > checkpoint.op() + above.size()) {
        throw new DamagedDisk("the log and the store of group " + group + " do not meet");
      }
      return new StoredReplica(
          checkpoint, List.copyOf(above), Math.max(commit, checkpoint.op()), view);
    }

    private boolean holds(long op, long entryView) {
      long index = indexOf(op);
      return index >= 0 && index < entries.size() && entries.get((int) index).view() == entryView;
    }

    private long indexOf(long op) {
      return entries.isEmpty() ? -1 : op - entries.getFirst().op();
    }
  }
}
