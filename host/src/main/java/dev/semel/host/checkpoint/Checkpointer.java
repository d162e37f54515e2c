package dev.semel.host.checkpoint;

import dev.semel.engine.Engine;
import dev.semel.host.disk.NodeLog;
import dev.semel.host.disk.PositionRecorder;
import dev.semel.host.loop.GroupLoops;
import dev.semel.host.port.HostSettings;
import dev.semel.host.port.Loop;
import dev.semel.host.runtime.CheckpointWriters;
import dev.semel.host.status.GroupStatus;
import dev.semel.storage.StateStore;
import dev.semel.vsr.log.Checkpoint;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Moves the log's contents into the store, a round at a time, and frees the log behind them. Lives
 * on the control loop.
 *
 * <p>A round notes where the log ends. Then each group writes its committed entries to the store,
 * and appends whatever else it needs to the log again. Once the store has flushed and those copies
 * are durable, nothing before the noted position is needed, so no idle or stuck group pins the log.
 */
public final class Checkpointer {
  private static final int TURNS = 5;

  /** A node that was away for less has missed about what any node has yet to store. */
  private static final long LONG_ABSENCE_NANOS = HostSettings.DEFAULTS.checkpointNanos();

  private record Owed(Checkpoint at, long outcomes) {}

  private final NodeLog log;
  private final LongSupplier carriedOver;
  private final StateStore store;
  private final CheckpointWriters writers;
  private final HostSettings settings;

  private final GroupLoops groupLoops;
  private final PositionRecorder recorder;
  private final Loop loop;
  private long releasedPlainPosition;
  private long intervalNanos;
  private long dueNanos;
  private long begunNanos;
  private boolean running;

  /** The sum of the groups' commit numbers when the last round began. */
  private long storedCommits = -1;

  /** Each group's last op when the last round began. */
  private final Map<Integer, Long> begunOps = new HashMap<>();

  /** What had been carried over when the last finished round began. */
  private long releasedCarriedOver;

  /** Whether the node has caught up since its boot, and whether a round has begun since then. */
  private boolean caughtUp;

  private boolean begunSinceCaughtUp;

  private boolean storedCatchUp;
  private long caughtUpNanos;

  private volatile long owedOutcomes;

  /** By group, so that a round reads nothing of an idle one. Only a round's last task uses it. */
  private final Map<Integer, Owed> owed = new HashMap<>();

  public Checkpointer(
      NodeLog log,
      LongSupplier carriedOver,
      StateStore store,
      CheckpointWriters writers,
      HostSettings settings,
      GroupLoops groupLoops,
      PositionRecorder recorder,
      Loop loop) {
    this.log = log;
    this.carriedOver = carriedOver;
    this.store = store;
    this.writers = writers;
    this.settings = settings;

    this.groupLoops = groupLoops;
    this.recorder = recorder;
    this.loop = loop;
    releasedPlainPosition = log.shared().appended();
    // The first interval depends on the node's number, so that nodes that boot together do not
    // checkpoint together and slow a majority of each group at once.
    intervalNanos = settings.checkpointNanos() * (1 + log.identity().node() % TURNS) / TURNS;
  }

  /** The plain size of the log since the last finished round began. Its entries are in memory. */
  public long backlogBytes() {
    return log.shared().plainPosition() - releasedPlainPosition;
  }

  /** The part of the backlog that rounds have logged again, because it had not committed. */
  public long carriedOverBytes() {
    return carriedOver.getAsLong() - releasedCarriedOver;
  }

  /** How many outcome handlers this node's groups may have to run, as of the last round. */
  public long owedOutcomes() {
    return owedOutcomes;
  }

  /**
   * Whether the store has what the node caught up on. It must be asked all the while that the node
   * is caught up. The first question starts a round, and so does the first after a long gap, as
   * from a cut or a pause. A log that was caught up on can unpack to any size, and a take-over may
   * have to wait until it is stored.
   */
  public boolean hasStoredCatchUp(long realNanos, boolean founding) {
    if (!caughtUp || realNanos - caughtUpNanos > LONG_ABSENCE_NANOS) {
      storedCatchUp = founding && !caughtUp;
      begunSinceCaughtUp = storedCatchUp;
    }
    caughtUp = true;
    caughtUpNanos = realNanos;
    return storedCatchUp;
  }

  public void tick(long now, List<GroupStatus> groups) {
    boolean leads = groups.stream().anyMatch(group -> group.state() == GroupStatus.State.PRIMARY);
    writers.review(now, running ? now - begunNanos : 0, backlogBytes(), leads);
    boolean due =
        (now >= dueNanos || (caughtUp && !begunSinceCaughtUp)) && !isStandingStill(groups);
    if (!running && (due || wouldFreeMuch(groups))) {
      running = true;
      begunSinceCaughtUp = caughtUp;
      storedCommits = commitsOf(groups);
      groups.forEach(group -> begunOps.put(group.group(), group.op()));
      begunNanos = now;
      dueNanos = now + intervalNanos;
      intervalNanos = settings.checkpointNanos();
      runRound(log.shared().plainPosition(), log.shared().appended());
    }
  }

  /**
   * Entries that the last round logged again count only once they have committed. Otherwise each
   * round would call for the next, and keep the disk busy with them.
   */
  private boolean wouldFreeMuch(List<GroupStatus> groups) {
    long excessBytes = backlogBytes() - settings.checkpointBytes();
    return excessBytes >= carriedOverBytes()
        || (excessBytes >= 0 && groups.stream().allMatch(this::hasCommittedWhatItCarried));
  }

  private boolean hasCommittedWhatItCarried(GroupStatus group) {
    return group.commit() >= Math.min(group.op(), begunOps.getOrDefault(group.group(), 0L));
  }

  /**
   * Whether the node is alone and has nothing new to store. It then writes nothing. If its machine
   * was put back with its memory, its log would otherwise grow past the offset that peers remember.
   */
  private boolean isStandingStill(List<GroupStatus> groups) {
    return !groups.isEmpty()
        && groups.stream().allMatch(group -> group.state() == GroupStatus.State.NO_MAJORITY)
        && commitsOf(groups) == storedCommits;
  }

  private static long commitsOf(List<GroupStatus> groups) {
    return groups.stream().mapToLong(GroupStatus::commit).sum();
  }

  private void runRound(long plainPosition, long position) {
    long carried = carriedOver.getAsLong();
    // Written before the groups' copies, and so durable whenever those are.
    recorder.storeAll();
    groupLoops
        .checkpoint()
        .thenAccept(
            whenFlushed ->
                writers.execute(
                    () -> {
                      store.flush();
                      whenFlushed.run();
                      owedOutcomes = countOwedOutcomes();
                      loop.execute(() -> release(plainPosition, position, carried));
                    }));
  }

  private long countOwedOutcomes() {
    Map<Integer, Checkpoint> stored = store.checkpoints();
    owed.entrySet().removeIf(it -> !it.getValue().at().equals(stored.get(it.getKey())));
    stored.forEach(
        (group, at) ->
            owed.computeIfAbsent(group, _ -> new Owed(at, Engine.owedOutcomes(store.rows(group)))));
    return owed.values().stream().mapToLong(Owed::outcomes).sum();
  }

  private void release(long plainPosition, long position, long carried) {
    log.shared().release(position);
    releasedPlainPosition = plainPosition;
    releasedCarriedOver = carried;
    storedCatchUp = begunSinceCaughtUp;
    running = false;
  }
}
