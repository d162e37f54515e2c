package dev.semel.storage.rocks;

import dev.semel.vsr.log.Checkpoint;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** The current state of every group. No method here touches the disk. */
final class Groups {
  /**
   * Everything at one instant, to be flushed.
   *
   * @param changed whether anything has changed since the last cut
   */
  record Cut(Manifest manifest, boolean changed) {
    Collection<GroupState> states() {
      return manifest.groups().values();
    }
  }

  private final Database database;
  private final Map<Integer, GroupRows> rows = new ConcurrentHashMap<>();

  private long flush;
  private int nextGeneration;
  private int flushedNextGeneration;
  private boolean changed;

  Groups(Database database, Manifest manifest) {
    this.database = database;
    this.flush = manifest.flush();
    this.nextGeneration = manifest.nextGeneration();
    flushedNextGeneration = nextGeneration;
    manifest.groups().forEach((group, state) -> rows(group).publish(state));
  }

  GroupRows rows(int group) {
    return rows.computeIfAbsent(group, _ -> new GroupRows(database));
  }

  synchronized Map<Integer, GroupState> states() {
    Map<Integer, GroupState> states = new HashMap<>();
    rows.forEach((group, each) -> states.compute(group, (_, _) -> each.state()));
    return states;
  }

  synchronized void write(
      int group, Checkpoint checkpoint, Memtable memtable, long watermarkSeconds) {
    GroupState before = rows(group).state();
    GroupState state = before == null ? GroupState.empty(nextGeneration++) : before;
    rows(group).publish(state.plus(memtable, watermarkSeconds).at(checkpoint));
    changed = true;
  }

  synchronized void drop(int group) {
    rows(group).publish(null);
    changed = true;
  }

  synchronized void replace(int group, GroupState state) {
    rows(group).publish(state);
    changed = true;
  }

  synchronized int takeGeneration() {
    changed = true;
    return nextGeneration++;
  }

  synchronized boolean isTakenDurably(int generation) {
    return generation < flushedNextGeneration;
  }

  synchronized Cut cut() {
    flush += changed ? 1 : 0;
    Cut cut = new Cut(new Manifest(flush, nextGeneration, states()), changed);
    changed = false;
    return cut;
  }

  /** Lets go of the cut's memtables, now that RocksDB has them. */
  synchronized void onFlushed(Cut cut) {
    Set<Memtable> flushed =
        cut.states().stream()
            .flatMap(state -> state.memtables().stream())
            .collect(Collectors.toSet());
    states().forEach((group, state) -> rows(group).publish(state.without(flushed)));
    flushedNextGeneration = cut.manifest().nextGeneration();
  }

  synchronized long unflushedBytes() {
    return states().values().stream().mapToLong(GroupState::heapBytes).sum();
  }

  void close() {
    rows.values().forEach(GroupRows::close);
  }
}
