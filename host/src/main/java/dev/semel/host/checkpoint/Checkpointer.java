package dev.semel.host.checkpoint;

import dev.semel.engine.Engine;
import dev.semel.host.disk.NodeLog;
import dev.semel.host.disk.PositionRecorder;
import dev.semel.host.loop.GroupLoops;
import dev.semel.host.port.HostSettings;
import dev.semel.host.port.Loop;
import dev.semel.host.runtime.CheckpointWriters;
import dev.semel.host.status.GroupStatus;
import dev.semel.host.status.UnstoredLog;
import dev.semel.storage.StateStore;
import dev.semel.vsr.log.Checkpoint;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Moves the log's contents into the store, a round at a time, and frees the log behind them. Lives
 * on the control loop.
 *
 * <p>A round notes where the log ends. Then each group writes its committed entries to the store,
 * and appends whatever else it needs to the log again. Once the store has flushed and those copies
 * are durable, nothing before the noted position is needed, so no idle or stuck group pins the log.
 * A group frees its entries' memory at the end of its own turn.
 */
public final class Checkpointer {
  private static final int TURNS = 5;

  /** A round is spread out from one part in so many of the log that makes one due. */
  private static final int PARTS_FOR_LARGE = 16;

  /** A node that was away for less has missed about what any node has yet to store. */
  private static final long LONG_ABSENCE_NANOS = HostSettings.DEFAULTS.checkpointNanos();

  private record Owed(Checkpoint at, long outcomes) {}

  private final NodeLog log;
  private final UnstoredLog backlog;
  private final Rotation rotation;
  private final WriteRate rate;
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

  /** Where the log ended when the last round began. */
  private long begunPosition;

  private long begunPlainPosition;

  /** Whether that round is large enough to be spread out. */
  private boolean isLarge;

  /** As of the last tick, the time, and whether anything waits for the round. */
  private long nowNanos;

  private boolean hurries;

  /** The sum of the groups' commit numbers when the last round began. */
  private long storedCommits = -1;

  /** Each group's last op when the last round began. */
  private final Map<Integer, Long> begunOps = new HashMap<>();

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
      UnstoredLog backlog,
      int groupCount,
      StateStore store,
      CheckpointWriters writers,
      HostSettings settings,
      GroupLoops groupLoops,
      PositionRecorder recorder,
      Loop loop) {
    this.log = log;
    this.backlog = backlog;
    rotation = new Rotation(groupCount, settings);
    rate = new WriteRate(settings);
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

  /**
   * The log that no checkpoint covers yet, whose entries are in memory, less what it has borrowed
   * of other memory. A crash would bring back all that is {@linkplain #unflushedBytes unflushed},
   * so at least three tenths of that count.
   */
  public long backlogBytes() {
    return Math.max(backlog.bytes() - rate.borrowedBytes(), unflushedBytes() / 10 * 3);
  }

  /** The plain size of the log since the last finished round began. */
  public long unflushedBytes() {
    return log.shared().plainPosition() - releasedPlainPosition;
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

  /**
   * Sets the writers' pace, and starts the round and the turns that are due.
   *
   * @param isShortOfRoom whether clients may be waiting for the memory or disk that a round frees
   */
  public void tick(long now, List<GroupStatus> groups, boolean isShortOfRoom) {
    nowNanos = now;
    hurries = isShortOfRoom || !storedCatchUp;
    boolean leads = groups.stream().anyMatch(group -> group.state() == GroupStatus.State.PRIMARY);
    writers.review(now, running ? now - begunNanos : 0, backlog.bytes(), leads);
    long bytesPerSecond =
        rate.review(
            now,
            log.shared().lateNanos(),
            log.shared().oldestUnsyncedNanos(),
            backlog.bytes(),
            groupLoops.unusedSpareBytes());
    if (hurries) {
      writers.trickle().lift();
    } else {
      writers.trickle().limit(bytesPerSecond);
    }
    store.slowTo(hurries ? 1 : rate.backgroundShare());
    boolean due =
        (now >= dueNanos || (caughtUp && !begunSinceCaughtUp)) && !isStandingStill(groups);
    if (!running && (due || wouldFreeMuch(groups))) {
      beginRound(groups);
    }
    startTurns();
  }

  /**
   * Entries that the last round logged again count only once they have committed. Otherwise each
   * round would call for the next, and keep the disk busy with them.
   */
  private boolean wouldFreeMuch(List<GroupStatus> groups) {
    long excessBytes = backlogBytes() - settings.checkpointBytes();
    return excessBytes >= backlog.carriedOverBytes()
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

  private void beginRound(List<GroupStatus> groups) {
    running = true;
    begunSinceCaughtUp = caughtUp;
    storedCommits = commitsOf(groups);
    groups.forEach(group -> begunOps.put(group.group(), group.op()));
    begunNanos = nowNanos;
    dueNanos = nowNanos + intervalNanos;
    intervalNanos = settings.checkpointNanos();
    isLarge = unflushedBytes() > settings.checkpointBytes() / PARTS_FOR_LARGE;
    begunPlainPosition = log.shared().plainPosition();
    begunPosition = log.shared().appended();
    // Written before the groups' copies, and so durable whenever those are.
    recorder.storeAll();
    rotation.begin(nowNanos);
    groupLoops.shrink();
  }

  private void startTurns() {
    for (int group; (group = rotation.take(nowNanos, pace())) >= 0; ) {
      groupLoops.checkpoint(group, () -> loop.execute(this::endTurn));
    }
  }

  private Rotation.Pace pace() {
    if (hurries || !isLarge) {
      return Rotation.Pace.ALL_AT_ONCE;
    }
    return backlog.bytes() - backlog.carriedOverBytes() > settings.checkpointBytes()
        ? Rotation.Pace.EARLY
        : Rotation.Pace.EVEN;
  }

  private void endTurn() {
    if (!rotation.end()) {
      startTurns();
      return;
    }
    writers.execute(
        () -> {
          store.flush();
          owedOutcomes = countOwedOutcomes();
          loop.execute(this::release);
        });
  }

  private long countOwedOutcomes() {
    Map<Integer, Checkpoint> stored = store.checkpoints();
    owed.entrySet().removeIf(it -> !it.getValue().at().equals(stored.get(it.getKey())));
    stored.forEach(
        (group, at) ->
            owed.computeIfAbsent(group, _ -> new Owed(at, Engine.owedOutcomes(store.rows(group)))));
    return owed.values().stream().mapToLong(Owed::outcomes).sum();
  }

  private void release() {
    log.shared().release(begunPosition);
    releasedPlainPosition = begunPlainPosition;
    storedCatchUp = begunSinceCaughtUp;
    running = false;
  }
}
