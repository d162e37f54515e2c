package dev.semel.simulator.check;

import dev.semel.backup.folders.FoundLog;
import dev.semel.backup.folders.LogChoice;
import dev.semel.host.disk.Replay;
import dev.semel.simulator.cluster.Cluster;
import dev.semel.simulator.cluster.LogImage;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.world.Rare;
import dev.semel.simulator.world.Violation;
import dev.semel.simulator.world.World;
import dev.semel.storage.DamagedDisk;
import dev.semel.vsr.log.Checkpoint;
import dev.semel.vsr.log.Entry;
import dev.semel.vsr.port.StoredReplica;
import dev.semel.vsr.state.ReplicaLog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What an import would choose if the power failed now, from every subset of the intact disks. It
 * finds one history, loses no commit if it says that it has a majority, and calls no entry
 * committed that the group goes on to drop.
 */
public final class ImportedLogs implements Checker {
  /** Reading every log back is slow, and changes of view and of members are the hard moments. */
  private static final double SAMPLE = 0.01;

  private static final double SAMPLE_AT_CHANGES = 0.25;

  private record Claim(int group, long op, long hash, String folders) {}

  private final World world;
  private final Cluster cluster;
  private final CommittedLogs logs;

  /** What each store last held, by node and then by group. */
  private final Map<Integer, Map<Integer, Checkpoint>> checkpoints = new HashMap<>();

  /** The entries that an import took for committed before any replica knew that. */
  private final List<Claim> claims = new ArrayList<>();

  public ImportedLogs(World world, Cluster cluster, CommittedLogs logs) {
    this.world = world;
    this.cluster = cluster;
    this.logs = logs;
  }

  @Override
  public void observe(Event event) {
    if (event instanceof Event.Stored stored) {
      checkpointsOf(stored.node()).put(stored.group(), stored.checkpoint());
    } else if (event instanceof Event.Learnt(int _, int group, Entry entry)
        && logs.of(group).get((int) entry.op()).nanos() == world.now()) {
      if (world.prng().chance(entry.kind() == Entry.Kind.DECISIONS ? SAMPLE : SAMPLE_AT_CHANGES)) {
        importSubsets(group, List.of(), read(group));
      }
      claims.removeIf(this::isConfirmed);
    } else if (event instanceof Event.Ended && world.prng().chance(SAMPLE_AT_CHANGES)) {
      importSubsets(0, List.of(), read(0));
    }
  }

  private void importSubsets(int group, List<FoundLog> taken, List<FoundLog> left) {
    for (int next = 0; next < left.size(); next++) {
      List<FoundLog> subset = new ArrayList<>(taken);
      subset.add(left.get(next));
      check(group, subset);
      importSubsets(group, subset, left.subList(next + 1, left.size()));
    }
  }

  private void check(int group, List<FoundLog> found) {
    String folders = "group " + group + " from " + found.stream().map(FoundLog::folder).toList();
    if (!LogChoice.histories(found).isEmpty()) {
      throw new Violation("an import finds one history", folders);
    }
    LogChoice choice = LogChoice.among(found, found);
    ReplicaLog log = choice.chosen().log();
    CommittedLogs.Point last = logs.of(group).getLast();
    if (choice.hasMajority() && !log.holds(last.op(), last.entryView(), last.hash())) {
      throw new Violation("an import from a majority loses no commit", folders);
    }
    // The claim is about decisions. A view start at the log's end may be dropped at no loss.
    long op = choice.committedOp();
    while (op > log.commit() && log.between(op - 1, op).getFirst().kind() != Entry.Kind.DECISIONS) {
      op--;
    }
    claims.add(new Claim(group, op, log.hashAt(op), folders));
    if (choice.hasMajority() && choice.committedOp() < log.lastOp()) {
      world.reached(Rare.IMPORT_HELD_A_TAIL);
    }
    if (choice.hasMajority() && !choice.dropped().isEmpty()) {
      world.reached(Rare.IMPORT_DROPPED_A_TAIL);
    }
  }

  private boolean isConfirmed(Claim claim) {
    List<CommittedLogs.Point> points = logs.of(claim.group());
    if (claim.op() >= points.size()) {
      return false;
    }
    if (points.get((int) claim.op()).hash() != claim.hash()) {
      throw new Violation("what an import takes for committed commits", claim.toString());
    }
    return true;
  }

  private List<FoundLog> read(int group) {
    List<FoundLog> found = new ArrayList<>();
    for (Machine machine : cluster.machines()) {
      if (machine.isTampered()) {
        continue;
      }
      Replay replay = new Replay(checkpointsOf(machine.node()));
      LogImage.read(machine.data().log().syncedCopy(), world).records().forEach(replay::add);
      try {
        StoredReplica stored = replay.identity() == null ? null : replay.replicas().get(group);
        if (stored != null) {
          found.add(
              FoundLog.of(
                  machine.toString(), machine.member(), stored, replay.provenance(group), 0));
        }
      } catch (DamagedDisk failure) {
        throw Violation.of(failure);
      }
    }
    return found;
  }

  private Map<Integer, Checkpoint> checkpointsOf(int node) {
    return checkpoints.computeIfAbsent(node, _ -> new HashMap<>());
  }
}
