package dev.semel.engine;

import static java.util.Objects.requireNonNull;

import dev.semel.api.Application;
import dev.semel.api.Settings;
import dev.semel.app.NodeApplications;
import dev.semel.engine.bars.Bars;
import dev.semel.engine.bars.Hangs;
import dev.semel.engine.command.GroupApplications;
import dev.semel.engine.command.HandlerRunner;
import dev.semel.engine.command.IdempotencyRecord;
import dev.semel.engine.feed.Feed;
import dev.semel.engine.message.GroupMessages;
import dev.semel.engine.operator.KeyRecords;
import dev.semel.engine.operator.Operations;
import dev.semel.engine.purge.ForgottenPurges;
import dev.semel.engine.purge.Purges;
import dev.semel.engine.timer.TimerOperations;
import dev.semel.engine.timer.TimerTable;
import dev.semel.format.FeatureLevel;
import dev.semel.format.SystemTable;
import dev.semel.format.entry.Applier;
import dev.semel.format.entry.GroupMetadata;
import dev.semel.outbox.Outbox;
import dev.semel.outbox.limit.DestinationLimits;
import dev.semel.primary.due.DueIndex;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.GroupId;
import dev.semel.primary.port.Limits;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.report.Counters;
import dev.semel.primary.state.ArchiveGate;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.GroupClock;
import dev.semel.primary.state.MemoryBudget;
import dev.semel.primary.state.PendingState;
import dev.semel.primary.state.Turn;
import dev.semel.rows.GroupChanges;
import dev.semel.rows.Rows;
import dev.semel.vsr.log.Entry;
import dev.semel.vsr.port.PrimaryLog;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** What a node's groups share: applications, destinations, limits and counters. Thread-safe. */
public final class Engine {
  /** The highest feature level that this release supports. */
  public static final int FEATURE_LEVEL = FeatureLevel.HIGHEST;

  /** One write to the store unpacks at most one part in this many of the node's memory. */
  private static final int PARTS_OF_MEMORY_A_WRITE = 32;

  /**
   * What the first {@code count} entries of a run do to the store, and whether the group's feed is
   * then in use.
   */
  public record Applied(int count, GroupChanges changes, boolean hasReaders) {}

  private final NodeApplications applications;

  /** By name, which is the order in which new destinations get their numbers. */
  private final SortedMap<String, DestinationLimits> destinations = new TreeMap<>();

  private final Limits limits;
  private final Counters counters = new Counters();
  private final Hangs hangs = new Hangs();
  private final MemoryBudget memory;

  /**
   * Registers the built-in applications' handlers.
   *
   * @param settings by application name; an application may have none
   * @throws IllegalArgumentException naming what is wrong with an application or a destination
   */
  public Engine(
      List<Application> applications,
      Map<String, Settings> settings,
      List<Destination> destinations,
      Limits limits) {
    this.limits = limits;
    memory = new MemoryBudget(limits.memoryBytes());
    for (Destination destination : destinations) {
      if (this.destinations.put(destination.name(), new DestinationLimits(destination)) != null) {
        throw new IllegalArgumentException("two destinations are named " + destination.name());
      }
    }
    Set<String> names = Collections.unmodifiableSet(this.destinations.keySet());
    this.applications = new NodeApplications(applications, settings, names);
  }

  /** Whether some group may name jars that this node has not loaded. */
  public boolean lacksJars() {
    return applications.isBehind();
  }

  /** A value that changes whenever the node installs other jars. */
  public Object installedJars() {
    return applications.installed();
  }

  public NodeApplications applications() {
    return applications;
  }

  /**
   * Turns committed entries into changes to the store. It may wait for a disk. If they unpack to
   * much, it covers only the first of them, and the caller must store those and ask again. It may
   * cover none, with changes that only rearrange the stored effects.
   *
   * @param entries without gaps, of every kind, from the one after the checkpoint of {@code rows}
   */
  public Applied applySome(Rows rows, List<Entry> entries) {
    return apply(rows, entries, memory.bytes() / PARTS_OF_MEMORY_A_WRITE);
  }

  /** Like {@link #applySome}, but covers all the entries, whatever memory that takes. */
  public static Applied apply(Rows rows, List<Entry> entries) {
    return apply(rows, entries, Long.MAX_VALUE);
  }

  /** Like {@link #applySome}, within this much memory. */
  public static Applied apply(Rows rows, List<Entry> entries, long mostBytes) {
    for (int count = entries.size(); ; ) {
      Applier applier = new Applier(rows);
      long storedOp = applier.metadata().op();
      GroupChanges changes = applier.checkpoint(entries.subList(0, count), mostBytes);
      if (changes != null) {
        return new Applied(count, changes, Feed.isRead(applier.metadata()));
      } else if (applier.needsSplit()) {
        return new Applied(0, applier.splitPages(mostBytes), false);
      }
      count = Math.max(1, (int) (applier.metadata().op() - storedOp) / 2);
    }
  }

  /**
   * How many more bytes the store may need for an entry than the log does. Permanent rows are
   * compressed together in an entry, and are stored one by one.
   */
  public static long growthInStore(Entry entry) {
    return entry.kind() == Entry.Kind.DECISIONS ? Applier.packedStepsGrowth(entry) : 0;
  }

  /**
   * At most this many of a group's stored effects have a handler to run. It may wait for a disk.
   */
  public static long owedOutcomes(Rows rows) {
    return GroupMetadata.read(rows).destinations().stream()
        .mapToLong(destination -> destination.sequences().mostOpenWithHandler())
        .sum();
  }

  /**
   * Starts a primary. It loads its state in the background.
   *
   * @param recovered it has been given the log up to the last op of {@code primaryLog}
   */
  public GroupEngine lead(
      GroupId group,
      PrimaryLog primaryLog,
      RecoveredState recovered,
      RequestQueue requests,
      PrimaryPorts ports) {
    GroupEngine primary =
        new GroupEngine(
            group,
            primaryLog,
            ports,
            requests,
            recovered,
            applier -> assemble(group, primaryLog, recovered.rows, ports, applier));
    primary.load();
    return primary;
  }

  /** Starts a primary for which no request waits. */
  public GroupEngine lead(
      GroupId group, PrimaryLog primaryLog, RecoveredState recovered, PrimaryPorts ports) {
    return lead(group, primaryLog, recovered, newRequestQueue(), ports);
  }

  /** What a primary over these rows will start from. It draws on the node's memory. */
  public RecoveredState newRecoveredState(Rows rows, PrimaryPorts ports) {
    return new RecoveredState(rows, ports, memory);
  }

  /** The queue that a replica gives to each of its primaries in turn. */
  public RequestQueue newRequestQueue() {
    return new RequestQueue(limits.waitingRequests(), counters);
  }

  /** Builds the parts of a primary that has loaded its state, and starts its outbox. */
  private GroupEngine.Parts assemble(
      GroupId group, PrimaryLog primaryLog, Rows rows, PrimaryPorts ports, Applier applier) {
    GroupMetadata metadata = applier.metadata();
    GroupClock clock = new GroupClock(ports, metadata);
    DecisionLog log = new DecisionLog(primaryLog, ports, limits, counters, memory, clock, metadata);
    ArchiveGate gate = new ArchiveGate(group.cluster(), primaryLog.view(), ports, log, metadata);
    Turn turn = new Turn();
    PendingState pending =
        new PendingState(
            rows, ports, limits, counters, memory, log, clock, turn, applier.records());
    DueIndex dueIndex = new DueIndex(rows, ports, limits, memory, log, applier);
    Outbox outbox =
        new Outbox(
            group,
            primaryLog,
            rows,
            ports,
            limits,
            counters,
            memory,
            log,
            clock,
            dueIndex,
            pending,
            applier.table(SystemTable.CANCELLATIONS),
            destinations.values(),
            metadata);
    Bars bars = new Bars(group.group(), ports, log, clock, hangs, applier.table(SystemTable.BARS));
    TimerTable timers = new TimerTable(pending, dueIndex);
    GroupMessages messages =
        new GroupMessages(
            group,
            ports,
            limits,
            counters,
            memory,
            log,
            clock,
            pending,
            dueIndex,
            outbox.watermark(),
            metadata.op());
    Purges purges =
        new Purges(
            rows,
            ports,
            log,
            clock,
            pending,
            outbox,
            timers,
            IdempotencyRecord::asPurged,
            new ForgottenPurges(rows, ports, log, IdempotencyRecord::purgedCommand),
            messages,
            applier.table(SystemTable.PURGES));
    HandlerRunner runner =
        new HandlerRunner(
            group,
            primaryLog,
            ports,
            limits,
            counters,
            memory,
            log,
            clock,
            pending,
            outbox,
            messages,
            turn,
            bars,
            timers,
            purges,
            new GroupApplications(applications, log));
    Operations operations =
        new Operations(
            group,
            primaryLog,
            ports,
            log,
            gate,
            outbox,
            messages.operations(),
            runner,
            new TimerOperations(group.group(), ports, log, pending, timers, purges::hidesTimer),
            purges,
            new KeyRecords(log, clock, pending, purges),
            new Feed(group, primaryLog, rows, ports, counters, log, clock));
    if (log.inheritedLevel() < FeatureLevel.CALL_SHAPES) {
      runner.timers().onRootsChange(limits);
    }
    outbox.tick();
    return new GroupEngine.Parts(
        log, gate, pending, dueIndex, outbox, messages, runner, operations, turn);
  }

  /**
   * Takes the result of a probe of a destination's address, which is counted from 0.
   *
   * @param nowNanos by the clock of the primaries' ports
   */
  public void onProbe(String destination, int address, boolean served, long nowNanos) {
    requireNonNull(destinations.get(destination)).address(address, nowNanos).onProbe(served);
  }

  /** Whether an address is in use or in trouble. Otherwise it is seldom probed. */
  public boolean needsProbe(String destination, int address, long nowNanos) {
    return requireNonNull(destinations.get(destination)).address(address, nowNanos).needsProbe();
  }

  /** A peer hands its groups over unless this node soon fails to reach these addresses too. */
  public void onPeerCannotReach(List<String> addresses) {
    if (!addresses.isEmpty()) {
      destinations.values().forEach(each -> each.wantProbes(addresses));
    }
  }

  public List<Destination> destinations() {
    return destinations.values().stream().map(DestinationLimits::destination).toList();
  }

  /** The destinations at which a last probe has failed, in order of name, and those addresses. */
  public Map<Destination, List<String>> unreachable() {
    Map<Destination, List<String>> failing = new LinkedHashMap<>();
    destinations.values().forEach(it -> failing.put(it.destination(), it.unreachableAddresses()));
    failing.values().removeIf(List::isEmpty);
    return failing;
  }

  /** From any thread: whether the node's primaries wait for a checkpoint to free their memory. */
  public boolean hasSpentItsMemory() {
    return memory.isSpent();
  }

  /** What the node's primaries hold of their memory now. */
  long memoryBytes() {
    return memory.usedBytes();
  }

  public Hangs hangs() {
    return hangs;
  }

  public Counters counters() {
    return counters;
  }
}
