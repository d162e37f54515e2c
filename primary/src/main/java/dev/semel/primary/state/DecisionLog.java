package dev.semel.primary.state;

import dev.semel.base.Invariant;
import dev.semel.format.FeatureLevel;
import dev.semel.format.Fields;
import dev.semel.format.GroupField;
import dev.semel.format.entry.EntryWriter;
import dev.semel.format.entry.GroupMetadata;
import dev.semel.primary.port.AgreedTime;
import dev.semel.primary.port.DiskRoom;
import dev.semel.primary.port.Limits;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.port.Urgency;
import dev.semel.primary.report.Counters;
import dev.semel.primary.report.Counters.Event;
import dev.semel.rows.BlockCompressor;
import dev.semel.rows.Erasure;
import dev.semel.rows.Row;
import dev.semel.rows.RowHash;
import dev.semel.vsr.port.PrimaryLog;
import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gathers decisions into entries, and holds each answer back until the decisions that it depends on
 * have committed and the view is confirmed.
 */
public final class DecisionLog {
  private static final int FULL_ENTRY_BYTES = 256 << 10;

  /** An entry this large gains little from more company, and a drain must not wait for ticks. */
  private static final int PROMPT_ENTRY_BYTES = 8 << 10;

  /** However small its part of the memory, a primary may decide this much between checkpoints. */
  private static final long LEAST_UNSTORED_BYTES = 4 << 20;

  private static final long NO_ROUND = Long.MIN_VALUE;

  /** Waiters for an entry of their own, or for the entry before them and a confirmation round. */
  private record Sealed(long op, long round, long nanos, List<Waiter> waiters) {}

  private final PrimaryLog primaryLog;
  private final PrimaryPorts ports;
  private final Limits limits;
  private final Counters counters;
  private final MemoryBudget memory;
  private final GroupClock clock;
  private final IdleEntries idleEntries;
  private final EntryWriter writer;
  private final long secret;
  private final ArrayDeque<Sealed> sealed = new ArrayDeque<>();

  private List<Waiter> unsealed = new ArrayList<>();
  private int waiting;
  private final List<Consumer<EntryWriter>> lastSteps = new ArrayList<>();

  /** The plain size of each of the last entries that no checkpoint has stored, and their sum. */
  private final IntArrayFIFOQueue unstored = new IntArrayFIFOQueue();

  private long unstoredBytes;

  /** The log's uncommitted bytes. Every decision asks, and they change only twice an entry. */
  private long appendedBytes;

  private long quickestCommitNanos = Long.MAX_VALUE;

  /** The last entry's wall time less its group time. */
  private long wallLessClockMillis;

  private boolean entryOpen;

  /** Whether the open entry holds more than the clock, and the last sealed one that did. */
  private boolean entryDecides;

  private long decidedOp;
  private long leavingOp = Long.MAX_VALUE;

  /** The most urgent request for a flush since the last one, or null if there was none. */
  private @Nullable Urgency requested;

  private boolean outcomesAwaited;
  private boolean stopped;
  private int featureLevel;
  private long raisedOp;
  private final int inheritedLevel;
  private Fields<GroupField> groupFields;

  public DecisionLog(
      PrimaryLog primaryLog,
      PrimaryPorts ports,
      Limits limits,
      Counters counters,
      MemoryBudget memory,
      GroupClock clock,
      GroupMetadata metadata) {
    this.primaryLog = primaryLog;
    this.decidedOp = primaryLog.lastOp();
    this.ports = ports;
    this.limits = limits;
    this.counters = counters;
    this.memory = memory;
    this.clock = clock;
    this.idleEntries = new IdleEntries(clock);
    this.featureLevel = metadata.featureLevel();
    this.inheritedLevel = featureLevel;
    RowHash rowHash = rowHash(metadata);
    this.secret = rowHash.secret();
    this.writer = new EntryWriter(metadata, rowHash);
    this.groupFields = metadata.fields();
    this.wallLessClockMillis = metadata.time().wallMillis() - metadata.clockMillis();
    raiseFeatureLevel(FeatureLevel.LOWEST_WRITTEN);
    if (metadata.dictionary().length > 0) {
      entry().compressWith(BlockCompressor.PLAIN);
    }
  }

  /** A group's first primary draws the secret, and all later ones keep it. */
  private RowHash rowHash(GroupMetadata metadata) {
    return metadata.rowHash().equals(RowHash.UNKEYED)
        ? new RowHash(ports.random().nextLong(), limits.hashMask())
        : metadata.rowHash();
  }

  /** A random number that the group keeps for ever, through restores too. It salts hashes. */
  public long secret() {
    return secret;
  }

  /** The open entry, to add to. Unless somebody waits for it, it is sealed lazily. */
  public EntryWriter entry() {
    Invariant.check(!stopped, "nothing is decided after a primary has stopped");
    entryOpen = true;
    entryDecides = true;
    requestWork(writer.size() >= PROMPT_ENTRY_BYTES ? Urgency.PROMPT : Urgency.LAZY);
    return writer;
  }

  /** Has steps added to the open entry just before it is sealed, such as a sum of its changes. */
  public void addAtSeal(Consumer<EntryWriter> steps) {
    entry();
    lastSteps.add(steps);
  }

  /** As of the last decision. See {@link GroupMetadata#featureLevel}. */
  public int featureLevel() {
    return featureLevel;
  }

  /** The feature level at which this view found the group. */
  public int inheritedLevel() {
    return inheritedLevel;
  }

  /** A level that no later view can lose, once this one is open. */
  public int committedLevel() {
    return isCommitted(raisedOp) ? featureLevel : inheritedLevel;
  }

  /** Logs a higher feature level. A lower one changes nothing, since the log may need this one. */
  public void raiseFeatureLevel(int level) {
    if (level > featureLevel && !stopped) {
      featureLevel = level;
      entry().featureLevel(level);
      raisedOp = tipOp();
    }
  }

  /** As of the last decision. */
  public Fields<GroupField> groupFields() {
    return groupFields;
  }

  /** Logs those of the group's fields that differ. */
  public void setGroupFields(Fields<GroupField> next) {
    for (GroupField field : GroupField.values()) {
      if (!Arrays.equals(groupFields.bytes(field), next.bytes(field))) {
        entry().groupField(field, next.bytes(field));
      }
    }
    groupFields = next;
  }

  /** Adds an {@link Erasure} to the open entry. A family's requests of one second share a row. */
  public void requestErasure(byte[] family) {
    long agreedMillis = ports.agreedTime().earliestMillis();
    long nowMillis = agreedMillis == AgreedTime.UNKNOWN ? ports.wallMillis() : agreedMillis;
    long wallMillis = Math.max(0, nowMillis) / 1000 * 1000;
    entry()
        .put(new Erasure(wallMillis, family).rowKey(), new byte[0], Row.PERMANENT, Row.PERMANENT);
    setGroupFields(groupFields.with(GroupField.LAST_ERASURE, clock.seconds() + 1));
  }

  /** The op of the open entry, or of the next one. */
  public long unsealedOp() {
    return primaryLog.lastOp() + 1;
  }

  /** The op that covers everything decided so far. */
  public long tipOp() {
    return primaryLog.lastOp() + (entryOpen ? 1 : 0);
  }

  /** The op of the entry that takes the next decision. */
  long nextOp() {
    return primaryLog.lastOp() + 1;
  }

  /** See {@link EntryWriter#hybridClock}. */
  public long hybridClock() {
    return writer.hybridClock();
  }

  /** Puts the open entry and all later ones after this reading of another group's hybrid clock. */
  public void advanceHybridClock(long hybrid) {
    writer.advanceHybridClock(hybrid);
  }

  public boolean isCommitted(long op) {
    return op <= primaryLog.commit();
  }

  long committedOp() {
    return primaryLog.commit();
  }

  /** The last entry that does more than log the clock. */
  public long decidedOp() {
    return decidedOp;
  }

  /** Whether a call may reveal the decisions through this op: they are committed and archived. */
  public boolean mayLeave(long op) {
    return Math.min(op, decidedOp) <= leavingOp && isCommitted(op);
  }

  /** From the {@link ArchiveGate}. */
  void letLeaveThrough(long op) {
    leavingOp = op;
  }

  /** Once true, work that comes back from the disk or from a destination is dropped. */
  public boolean isStopped() {
    return stopped;
  }

  public void await(Waiter waiter) {
    Invariant.check(
        !stopped, "nothing is answered from the pending state after a primary has stopped");
    unsealed.add(waiter);
    waiting++;
    requestFlush();
  }

  public int waiting() {
    return waiting;
  }

  public long uncommittedBytes() {
    return appendedBytes + writer.size();
  }

  /** Whether an outcome may be decided. */
  public boolean hasRoom() {
    return !isAheadOfBackups() && !isAheadOfCheckpoints() && fits(ports.diskRoom().forOutcomes());
  }

  /** Whether a deletion or a longer lifetime may be decided. They lead to more room. */
  public boolean hasRoomForFreeing() {
    return !isAheadOfBackups() && !isAheadOfCheckpoints() && fits(ports.diskRoom().forFreeing());
  }

  /**
   * Whether work that can wait, and frees nothing, may be decided. It leaves the disk's reserve.
   */
  public boolean hasRoomToSpare() {
    return hasRoom() && fits(ports.diskRoom().forCommands());
  }

  /**
   * Whether so many bytes of records may be written again at once. Each byte goes into the log and
   * the store, and a compaction or another group's copies may take as much again.
   */
  public boolean hasRoomToCopy(long bytes, boolean isOutcome) {
    DiskRoom room = ports.diskRoom();
    return fits((isOutcome ? room.forOutcomes() : room.forCommands()) - 4 * bytes);
  }

  private boolean fits(long roomBytes) {
    return DiskRoom.allows(roomBytes, ports.loggedBytes() + uncommittedBytes());
  }

  /**
   * Whether work queues anywhere on the way to a commit: here, at the backups, or at a disk. A
   * commit that just misses a sync takes twice as long as the quickest, so lateness counts from
   * there.
   */
  public boolean isCommitLate(long byNanos, long nowNanos) {
    return !sealed.isEmpty()
        && nowNanos - sealed.getFirst().nanos() - byNanos > 2.0 * quickestCommitNanos;
  }

  public boolean isAheadOfBackups() {
    return uncommittedBytes() >= limits.uncommittedBytes();
  }

  /** Whether the node's memory is spent, and a checkpoint would free much of this primary's. */
  public boolean isAheadOfCheckpoints() {
    return unstoredBytes >= LEAST_UNSTORED_BYTES
        && memory.isSpent()
        && unstoredBytes >= memory.partBytes();
  }

  public void onCheckpoint(long op) {
    while (unstored.size() > Math.max(0, primaryLog.lastOp() - op)) {
      unstoredBytes -= unstored.dequeueInt();
    }
  }

  /** Says whether any client waits for effects to settle, and so for every entry. */
  public void setOutcomesAwaited(boolean awaited) {
    outcomesAwaited = awaited;
    if (awaited && requested != null) {
      requestFlush();
    }
  }

  public void requestFlush() {
    requested = Urgency.PROMPT;
  }

  /** Asks for a flush for work that no client waits for, unless one waits for effects to settle. */
  public void requestWork(Urgency urgency) {
    if (requested != Urgency.PROMPT) {
      requested = outcomesAwaited ? Urgency.PROMPT : urgency;
    }
  }

  /** {@code idleNanos} is how long the group has had no work. */
  public void tick(long idleNanos) {
    clock.setRunning(primaryLog.inContact());

    if (primaryLog.inContact()
        && idleEntries.isDue(idleNanos, ports.nanos(), tipOp())
        && !entryOpen) {
      entry();
      entryDecides = false;
      clock.advanceWatermark();
    }
  }

  public @Nullable Urgency flushWanted() {
    return requested;
  }

  /** Seals the open entry. The host calls this when it sees {@link #flushWanted}. */
  public void flush() {
    requested = null;
    seal();
  }

  /** Keeps entries and blocks small. Call it only between two decisions: each must commit whole. */
  public void sealIfFull() {
    if (writer.size() >= FULL_ENTRY_BYTES) {
      seal();
    } else if (!stopped) {
      writer.endDecision();
    }
  }

  /** Ends the open entry here. Call it only between two decisions. */
  public void seal() {
    if (stopped || (!entryOpen && unsealed.isEmpty())) {
      return;
    }
    List<Waiter> waiters = unsealed;
    unsealed = new ArrayList<>();
    long op = tipOp();
    if (entryOpen) {
      entryOpen = false;
      decidedOp = entryDecides ? op : decidedOp;
      lastSteps.forEach(steps -> steps.accept(writer));
      lastSteps.clear();
      int plainBytes = writer.size();
      long clockMillis = clock.millis();
      idleEntries.onSealed(clockMillis);
      byte[] body = writer.seal(entryMillis(clockMillis), clockMillis, clock.advanceWatermark());
      unstored.enqueue(plainBytes);
      unstoredBytes += plainBytes;
      counters.add(Event.ENTRY_BYTES, body.length);
      sealed.add(new Sealed(op, NO_ROUND, ports.nanos(), waiters));
      Invariant.check(primaryLog.append(body) == op, "only the engine appends while it runs");
      appendedBytes = primaryLog.uncommittedBytes();
    } else {
      sealed.add(new Sealed(op, primaryLog.requestRound(), ports.nanos(), waiters));
    }
  }

  /**
   * The wall time of an entry, by which a restore cuts the log. One node's clock must not set it,
   * since the hybrid clock never falls. While clocks disagree, it goes on by the group's clock.
   */
  private long entryMillis(long clockMillis) {
    wallLessClockMillis = clockZeroMillis(clockMillis);
    return clockMillis + wallLessClockMillis;
  }

  /** What turns the group's clock, which now has this reading, into the wall time of an entry. */
  public long clockZeroMillis(long clockMillis) {
    AgreedTime time = ports.agreedTime();
    long presentMillis = time.presentMillis(ports.wallMillis());
    return presentMillis != AgreedTime.UNKNOWN
        ? presentMillis - clockMillis
        : Math.max(time.earliestMillis() - clockMillis, wallLessClockMillis);
  }

  /** Sends the answers that have become certain. */
  public void release() {
    appendedBytes = primaryLog.uncommittedBytes();
    while (!sealed.isEmpty() && isCertain(sealed.getFirst())) {
      Sealed batch = sealed.removeFirst();
      if (batch.round() == NO_ROUND) {
        quickestCommitNanos = Math.min(quickestCommitNanos, ports.nanos() - batch.nanos());
      }
      List<Waiter> waiters = batch.waiters();
      waiting -= waiters.size();
      waiters.forEach(Waiter::release);
    }
  }

  private boolean isCertain(Sealed batch) {
    // A later entry was appended after these requests arrived, so it confirms the view as well.
    long commit = primaryLog.commit();
    return commit > batch.op()
        || (commit == batch.op() && primaryLog.confirmedRound() >= batch.round());
  }

  /** Decides nothing more. An entry that is still open is thrown away. */
  public void stop() {
    stopped = true;
  }

  /**
   * Abandons every waiter. Appended entries may still commit, and so may the open one unless the
   * log has stopped.
   */
  public void abandonWaiters() {
    List<Sealed> appended = List.copyOf(sealed);
    List<Waiter> open = unsealed;
    sealed.clear();
    unsealed = new ArrayList<>();
    waiting = 0;
    appended.forEach(batch -> batch.waiters().forEach(waiter -> waiter.abandon(true)));
    open.forEach(waiter -> waiter.abandon(!stopped));
  }
}
