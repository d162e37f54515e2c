package dev.semel.server.restore;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.semel.backup.layout.Archive;
import dev.semel.backup.layout.ArchivedCheckpoint;
import dev.semel.backup.layout.ArchivedCheckpoint.Part;
import dev.semel.backup.layout.ArchivedHistory;
import dev.semel.backup.layout.CheckpointShelf;
import dev.semel.backup.layout.Loans;
import dev.semel.backup.layout.Origins;
import dev.semel.backup.layout.StandbyNote;
import dev.semel.backup.layout.StreamSegment;
import dev.semel.backup.read.HistoryReader;
import dev.semel.backup.read.IoTasks;
import dev.semel.backup.read.LogPoint;
import dev.semel.backup.store.BadArchive;
import dev.semel.engine.Engine;
import dev.semel.engine.restore.Cut;
import dev.semel.engine.restore.Finding;
import dev.semel.engine.restore.GroupRestore;
import dev.semel.format.Attachment;
import dev.semel.format.Deployment;
import dev.semel.format.EntryTime;
import dev.semel.format.entry.EntryScanner;
import dev.semel.format.entry.GroupMetadata;
import dev.semel.rows.GroupChanges;
import dev.semel.server.admin.MapAuthority;
import dev.semel.server.restore.RestorePlan.Log;
import dev.semel.storage.StateStore;
import dev.semel.vsr.log.Checkpoint;
import dev.semel.vsr.log.Entry;
import dev.semel.vsr.log.Members;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Fills one node's store with its groups' first state in a new history. Of what a {@link Follower}
 * has left there, it keeps each group that reaches the op and hash at which the plan ends.
 */
public final class StoreBuilder {
  /**
   * The first epoch is at least this far above the archive's, since a surviving cluster may have
   * changed members since. It is a multiple of every size of group, so slots lead in their order.
   */
  private static final int EPOCH_STEP = 60_000;

  private final Archive archive;
  private final RestorePlan plan;
  private final int node;
  private final StateStore store;
  private final Executor workers;
  private final Executor readers;
  private final Consumer<Finding> findings;
  private final Map<Integer, Group> groups = new TreeMap<>();
  private final ClockLeads clockLeads;

  /** False in a drill or a trial, during which the old cluster may go on writing. */
  private final boolean isSealed;

  private final LongAdder bytesRead = new LongAdder();
  private volatile String stage = "standby's last entries";
  private final EntryBatches batches;
  private final FollowedGroups stored;

  /**
   * The workers restore groups in parallel, and report the findings. The readers wait for the
   * archive.
   */
  public StoreBuilder(
      Archive archive,
      RestorePlan plan,
      int node,
      StateStore store,
      Executor workers,
      Executor readers,
      Consumer<Finding> findings)
      throws IOException {
    this(archive, plan, node, groupsOf(node, plan), false, store, workers, readers, findings);
  }

  /** A trial writes nothing to the archive. */
  StoreBuilder(
      Archive archive,
      RestorePlan plan,
      int node,
      List<Integer> numbers,
      boolean isTrial,
      StateStore store,
      Executor workers,
      Executor readers,
      Consumer<Finding> findings)
      throws IOException {
    isSealed = plan.request().takeOver() && !isTrial;
    clockLeads =
        new ClockLeads(Objects.requireNonNullElse(plan.request().atMillis(), Long.MAX_VALUE));
    this.archive = archive;
    this.plan = plan;
    this.node = node;
    this.store = store;
    this.workers = workers;
    this.readers = readers;
    this.findings = findings;
    stored = new FollowedGroups(store, workers, readers);
    batches =
        new EntryBatches(
            workers, (group, entries) -> requireNonNull(groups.get(group)).restore.add(entries));
    // A later restore trusts the plan that effects waited, whatever file the nodes start with.
    Attachment attachment =
        plan.request().takeOver() && plan.request().effectsWait()
            ? Attachment.ofRestore(
                HexFormat.fromHexDigitsToLong(plan.map().cluster()),
                archive.id(),
                Origins.of(plan.place()))
            : Attachment.NONE;
    for (int group : numbers) {
      groups.put(group, new Group(group, attachment));
    }
  }

  static List<Integer> groupsOf(int node, RestorePlan plan) {
    return groupsOf(node, plan.map().placement());
  }

  static List<Integer> groupsOf(int node, List<List<Integer>> placement) {
    return IntStream.range(0, placement.size())
        .filter(group -> placement.get(group).contains(node))
        .boxed()
        .toList();
  }

  static ExecutorService newWorkers() {
    return Executors.newFixedThreadPool(
        Math.min(16, 2 * Runtime.getRuntime().availableProcessors()));
  }

  /** How far {@link #build} has come. Any thread may ask. */
  public String progress() {
    return "%d MiB read, now the %s".formatted(bytesRead.sum() >> 20, stage);
  }

  /** Returns once the store is durable, with the result of each of the node's groups. */
  public List<GroupRestore.Result> build() throws IOException {
    List<GroupRestore.Result> results = prepare();
    store.flush();
    return results;
  }

  /** The same without the last flush. Until that, a standby's groups stay on their logs on disk. */
  List<GroupRestore.Result> prepare() throws IOException {
    try {
      stored.keepOnly(groups.keySet());
      catchUp();
      stage = "checkpoints";
      IoTasks.forEach(groups.values(), Group::install, workers);
      for (int round = 0; replayRound(round); ) {
        round++;
      }
      clockLeads.check();
      for (Group group : groups.values()) {
        group.checkEndOfSource();
      }
      stage = "start of the new history";
      IoTasks.forEach(groups.values(), Group::finish, workers);
    } finally {
      batches.await();
    }
    return groups.values().stream().map(group -> requireNonNull(group.result)).toList();
  }

  /** Whether a store with these checkpoints has the plan's first state, as only finishing gives. */
  static boolean isBuilt(RestorePlan plan, int node, Map<Integer, Checkpoint> stored) {
    return groupsOf(node, plan).stream()
        .allMatch(
            group -> {
              Checkpoint has = stored.get(group);
              return has != null
                  && has.members().epoch() >= EPOCH_STEP
                  && has.members().slots().equals(plan.map().firstMembers().get(group).slots());
            });
  }

  /** How many groups needed no checkpoint, once they are built. */
  public long keptGroups() {
    return groups.values().stream().filter(group -> group.isKept).count();
  }

  private void catchUp() throws IOException {
    Map<String, List<Group>> bySource =
        groups.values().stream()
            .filter(it -> it.planned.endHash() != 0 && stored.pointOf(it.number).hash() != 0)
            .collect(groupingBy(it -> it.planned.source().history(), TreeMap::new, toList()));
    for (Map.Entry<String, List<Group>> source : bySource.entrySet()) {
      HistoryReader reader =
          new HistoryReader(archive.history(source.getKey()).skippingBadObjects());
      Map<Integer, Long> throughOps = new TreeMap<>();
      List<Integer> numbers = source.getValue().stream().map(it -> it.number).toList();
      for (int group : stored.thatMayGoOn(numbers, reader)) {
        throughOps.put(group, plan.groups().get(group).end().op());
      }
      stored.advance(reader, throughOps);
    }
  }

  /** The latest deployment that any of the groups names, once they are built. */
  Deployment deployment() {
    return groups.values().stream()
        .map(group -> Deployment.of(group.metadata().fields()))
        .reduce(Deployment.NONE, Deployment::later);
  }

  /**
   * Gives each group the entries of its next history, and returns whether any had one. A history's
   * objects mix all groups, so they are read once for all that need them.
   */
  private boolean replayRound(int round) throws IOException {
    Map<String, List<Group>> byHistory = new TreeMap<>();
    for (Group group : groups.values()) {
      if (round < group.logs.size()) {
        byHistory
            .computeIfAbsent(group.logs.get(round).history(), _ -> new ArrayList<>())
            .add(group);
      }
    }
    for (Map.Entry<String, List<Group>> history : byHistory.entrySet()) {
      stage = "entries of history " + history.getKey();
      long[] after = new long[plan.map().groups()];
      long[] through = new long[after.length];
      for (Group group : history.getValue()) {
        Log log = group.logs.get(round);
        after[group.number] = round == 0 ? group.metadata().op() : group.begin(log);
        through[group.number] = log.endOp();
        Long atMillis = group.planned.atMillis();
        // A cut that is taken from an earlier plan has been made already.
        boolean isCutNow =
            round == 0 && atMillis != null && atMillis.equals(plan.request().atMillis());
        group.times = isCutNow ? clockLeads.new GroupTimes(group.metadata().time()) : null;
      }
      if (Arrays.stream(through).allMatch(op -> op == 0)) {
        continue; // It may have no manifest either.
      }
      HistoryReader reader = new HistoryReader(archive.history(history.getKey()));
      for (boolean bridged = true; bridged; ) {
        long[] hashes = new long[after.length];
        history.getValue().forEach(group -> hashes[group.number] = group.checkpointHash);
        long[] reached = reader.replayAvailable(after, hashes, through, readers, this::add);
        batches.flush();
        refuseGaps(
            reader,
            history.getKey(),
            reached,
            history.getValue().stream()
                .filter(it -> reached[it.number] < through[it.number])
                .toList());
        bridged = false;
        for (Group group : history.getValue()) {
          int number = group.number;
          after[number] = through[number];
          if (reached[number] < through[number]) {
            after[number] = group.bridgeGap(reader, group.logs.get(round), reached[number]);
            bridged = true;
          }
        }
      }
    }
    return !byHistory.isEmpty();
  }

  /** An operator may do without a part of the ledger, and never without a part of the state. */
  private static void refuseGaps(
      HistoryReader reader, String history, long[] reached, List<Group> stopped)
      throws IOException {
    String lacks =
        "history %s lacks entry %d of group %d, because the archive was out of reach then or has lost an object; %s";
    for (Group group : stopped) {
      if (!group.restore.hasPassedCut()) {
        throw new BadArchive(
            lacks.formatted(
                history,
                reached[group.number] + 1,
                group.number,
                timesAround(reader, reached, stopped)));
      }
    }
    for (Group group : stopped) {
      if (group.planned.complete()) {
        throw new BadArchive(
            lacks.formatted(
                history,
                reached[group.number] + 1,
                group.number,
                "it comes after the time asked for, so --incomplete --afresh can do without it, but calls that began and ended inside the gap are then listed only by their IDs"));
      }
    }
  }

  /** A missing entry may be of any time from that of the entry before it. */
  private static String timesAround(HistoryReader reader, long[] reached, List<Group> stopped)
      throws IOException {
    long beforeMillis = Long.MAX_VALUE;
    long afterMillis = 0;
    for (Group group : stopped) {
      if (!group.restore.hasPassedCut()) {
        beforeMillis = Math.min(beforeMillis, group.metadata().time().hybridMillis() - 1);
      }
      afterMillis =
          Math.max(
              afterMillis,
              reader.checkpoints(group.number).stream()
                  .filter(it -> it.op() > reached[group.number])
                  .mapToLong(ArchivedCheckpoint::wallMillis)
                  .findFirst()
                  .orElse(0));
    }
    return "with --afresh, --at can restore a time up to %s with --incomplete%s"
        .formatted(
            Instant.ofEpochMilli(beforeMillis),
            afterMillis == 0 ? "" : ", or one from " + Instant.ofEpochMilli(afterMillis) + " on");
  }

  private void add(StreamSegment.Run run) throws IOException {
    Group group = requireNonNull(groups.get(run.group()));
    if (group.isInSource) {
      group.sourceHash = run.entries().getLast().hash();
    }
    ClockLeads.GroupTimes times = group.times;
    if (times != null) {
      run.entries().forEach(times::add);
    }
    bytesRead.add(run.entries().stream().mapToLong(entry -> entry.bodyLength()).sum());
    batches.add(run);
  }

  /**
   * The ends of a live cluster's groups are read one after another, so one may have heard more of
   * another than the plan holds. That shows a loss only if the archive has no more even now.
   */
  private List<Integer> stillEndingAsPlanned(List<Integer> numbers) throws IOException {
    List<Integer> still = new ArrayList<>();
    Map<String, HistoryReader> now = new TreeMap<>();
    for (int number : numbers) {
      Log source = plan.groups().get(number).source();
      if (!now.containsKey(source.history())) {
        now.put(source.history(), new HistoryReader(archive.history(source.history())));
      }
      if (requireNonNull(now.get(source.history())).end(number).op() <= source.endOp()) {
        still.add(number);
      }
    }
    return still;
  }

  /** One of the node's groups. One worker at a time has it. */
  private final class Group {
    final int number;
    final RestorePlan.Group planned;
    final List<Log> logs = new ArrayList<>();
    final long lastHybrid;
    final Members founders;
    final GroupRestore restore;
    ClockLeads.@Nullable GroupTimes times;
    long highestView;

    /** Of the checkpoint that the next entries must follow, or 0 if they follow none. */
    long checkpointHash;

    /** Of the last entry of the source that has been read. */
    long sourceHash;

    boolean isInSource = true;
    boolean isKept;

    /** The parts of the source's checkpoint that it was built from. */
    List<Part> installed = List.of();

    GroupRestore.@Nullable Result result;

    Group(int number, Attachment attachment) throws IOException {
      this.number = number;
      planned = plan.groups().get(number);
      logs.add(planned.source());
      logs.addAll(planned.later());
      Long atMillis = planned.atMillis();
      lastHybrid = atMillis == null ? Long.MAX_VALUE : EntryTime.lastHybridAt(atMillis);
      founders = plan.map().firstMembers().get(number);
      Cut cut =
          new Cut(
              number,
              HexFormat.fromHexDigitsToLong(planned.source().history()),
              lastHybrid,
              planned.provedOp(),
              plan.allComplete(),
              plan.allExact(),
              !planned.later().isEmpty(),
              parting(),
              plan.wallMillis(),
              plan.map().drill(),
              attachment,
              Duration.ofSeconds(plan.request().idempotencyRetentionSeconds()),
              MapAuthority.rowKeys(),
              plan.messageCutOf(number));
      restore = new GroupRestore(cut, store.rows(number), this::apply, findings);
    }

    private Cut.@Nullable Parting parting() throws IOException {
      if (planned.parting() == null) {
        return null;
      }
      byte[] start = archive.vault().find(RestorePlan.startOf(planned.parting(), number));
      return new Cut.Parting(
          start == null ? null : new EntryScanner(store.rows(number), start).metadata());
    }

    GroupMetadata metadata() {
      return GroupMetadata.read(store.rows(number));
    }

    void install() throws IOException {
      isKept = planned.end().isProved(stored.pointOf(number));
      if (!isKept) {
        installCheckpoint();
      }
      Checkpoint start = requireNonNull(store.checkpoints().get(number));
      checkpointHash = start.hash();
      sourceHash = start.hash();
      highestView = start.view();
    }

    /** A checkpoint's time is its uploader's, so its entries may turn out to be too late. */
    private void installCheckpoint() throws IOException {
      CheckpointShelf shelf = archive.history(planned.source().history()).checkpoints(number);
      long next = planned.requireCheckpoint(number);
      do {
        if (next == 0) {
          throw new BadArchive(
              "group %d has no checkpoint that is old enough; name a later time".formatted(number));
        }
        ArchivedCheckpoint checkpoint = shelf.series().get(next--);
        load(number, shelf, checkpoint);
        installed = checkpoint.parts();
      } while (metadata().time().hybrid() > lastHybrid);
    }

    /** Returns the op after which a later history's own entries start. */
    long begin(Log log) throws IOException {
      checkpointHash = 0;
      isInSource = false;
      String name = RestorePlan.startOf(log.history(), number);
      boolean isLacking = log.endOp() == 0 && !planned.begun().contains(log.history());
      byte[] start = isLacking ? null : archive.vault().get(name);
      long op = restore.beginLaterHistory(HexFormat.fromHexDigitsToLong(log.history()), start);
      return Math.min(op, log.endOp());
    }

    /**
     * Reads the first checkpoint after a gap into the ledger, and returns the op to go on after.
     */
    long bridgeGap(HistoryReader reader, Log log, long reachedOp) throws IOException {
      for (ArchivedCheckpoint checkpoint : reader.checkpoints(number)) {
        if (checkpoint.op() > reachedOp && checkpoint.op() <= log.endOp()) {
          int spare = plan.map().groups();
          load(spare, archive.history(log.history()).checkpoints(number), checkpoint);
          restore.bridgeGap(store.rows(spare));
          store.drop(spare);
          highestView = Math.max(highestView, checkpoint.checkpoint().view());
          return checkpoint.op();
        }
      }
      return log.endOp();
    }

    private void load(int into, CheckpointShelf shelf, ArchivedCheckpoint checkpoint)
        throws IOException {
      checkpointHash = checkpoint.checkpoint().hash();
      stored.install(into, shelf, checkpoint, bytesRead::add);
    }

    void checkEndOfSource() throws BadArchive {
      if (!planned.end().mayBe(new LogPoint(planned.end().op(), sourceHash))) {
        throw new BadArchive(
            "history %s holds two logs of group %d; restore a time before they part, with --at and --afresh"
                .formatted(planned.source().history(), number));
      }
    }

    void finish() throws IOException {
      for (String history : planned.begun()) {
        restore.addIdleHistory(
            HexFormat.fromHexDigitsToLong(history),
            archive.vault().get(RestorePlan.startOf(history, number)));
      }
      result = restore.finish();
      plan.checkMessageGaps(
          number, isSealed ? result.messageGaps() : stillEndingAsPlanned(result.messageGaps()));
      GroupMetadata metadata = metadata();
      int last = Members.epochOf(Math.max(highestView, result.highestView()));
      // A history that archived nothing may have fenced receivers. Each such one rose a step above
      // the last that was read. Even if the archive has lost that too, none rose by more than two.
      List<String> line = plan.map().ancestors();
      Log lastRead =
          logs.stream().filter(it -> it.endOp() > 0).reduce(planned.source(), (_, it) -> it);
      int unread = line.size() - 1 - line.indexOf(lastRead.history());
      int steps = Math.max(Math.ceilDiv(last, EPOCH_STEP) + 1 + unread, 2 * line.size() - 1);
      Members members = new Members(steps * EPOCH_STEP, founders.slots());
      store.write(
          number,
          new Checkpoint(metadata.op(), members.foundingView(), members),
          new GroupChanges(List.of(), List.of(), metadata.watermarkSeconds()));
      if (isSealed) {
        archive.vault().put(RestorePlan.startOf(plan.map().cluster(), number), metadata.encode());
        ArchivedHistory source = archive.history(planned.source().history());
        new Loans(archive.vault(), RestorePlan.loansOf(plan.map().cluster()))
            .offer(number, source, isKept ? readByFollower(source) : installed);
      }
    }

    private List<Part> readByFollower(ArchivedHistory source) throws IOException {
      StandbyNote note = archive.standby(source.name()).latest(node);
      StandbyNote.Checked checked = note == null ? null : note.checkedOf(number);
      return checked == null ? List.of() : checked.partsOn(source.checkpoints(number));
    }

    private void apply(List<Entry> entries) {
      for (List<Entry> left = entries; !left.isEmpty(); ) {
        Engine.Applied applied = Engine.apply(store.rows(number), left, FollowedGroups.WRITE_BYTES);
        long op = left.getFirst().op() - 1 + applied.count();
        store.write(number, new Checkpoint(op, highestView, founders), applied.changes());
        left = left.subList(applied.count(), left.size());
      }
    }
  }
}
