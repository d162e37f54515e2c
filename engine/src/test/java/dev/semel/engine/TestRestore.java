package dev.semel.engine;

import dev.semel.engine.restore.Cut;
import dev.semel.engine.restore.Finding;
import dev.semel.engine.restore.GroupRestore;
import dev.semel.engine.restore.MessageCut;
import dev.semel.format.Attachment;
import dev.semel.format.EntryTime;
import dev.semel.format.entry.GroupMetadata;
import dev.semel.vsr.log.Entry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Restores a {@link TestGroup} from a list of entries, which stands for its archive. */
final class TestRestore {
  private final TestGroup group;
  private final List<Entry> source;
  private final List<List<Entry>> later = new ArrayList<>();
  private long lastHybrid = Long.MAX_VALUE;
  private long provedOp = Long.MAX_VALUE;
  private boolean complete = true;
  private boolean drill;
  private final List<List<Entry>> idle = new ArrayList<>();
  private List<Entry> logWithGap;
  private List<Entry> otherBranch;
  private int gapAfterOp;
  private int gapThroughOp;
  private Cut.Parting parting;
  private MessageCut messages = new MessageCut(List.of());

  private Duration retention = Duration.ofDays(1);

  TestRestore(TestGroup group, List<Entry> source) {
    this.group = group;
    this.source = List.copyOf(source);
  }

  TestRestore at(long wallMillis) {
    lastHybrid = EntryTime.lastHybridAt(wallMillis);
    return this;
  }

  TestRestore provedThrough(long op) {
    provedOp = op;
    return this;
  }

  TestRestore incomplete() {
    complete = false;
    return this;
  }

  /** Doubts the archive that the source was itself restored from. */
  TestRestore incompleteSinceItsStart() {
    parting = new Cut.Parting(startOf(source));
    return incomplete();
  }

  /**
   * Leaves these entries out of the history that was added last, and has a checkpoint after them.
   */
  TestRestore withGap(int afterOp, int throughOp) {
    logWithGap = later.isEmpty() ? source : later.getLast();
    gapAfterOp = afterOp;
    gapThroughOp = throughOp;
    return incomplete();
  }

  /** Has the gap's checkpoint come from another log, as in an archive that holds two branches. */
  TestRestore bridgedBy(List<Entry> branch) {
    otherBranch = branch;
    return this;
  }

  /** Adds a later history of which the archive has only the start. */
  TestRestore withIdleHistory(List<Entry> log) {
    idle.add(log);
    return this;
  }

  TestRestore retaining(Duration idempotencyRetention) {
    retention = idempotencyRetention;
    return this;
  }

  TestRestore among(MessageCut others) {
    messages = others;
    return this;
  }

  TestRestore drill() {
    drill = true;
    return this;
  }

  /** Adds the log of a history that an earlier restore began. */
  TestRestore followedBy(List<Entry> log) {
    later.add(List.copyOf(log));
    return this;
  }

  /** Starts the group in the new history, with its destinations held. */
  List<Finding> run() {
    MemoryRows rows = new MemoryRows();
    List<Entry> first = new ArrayList<>();
    List<Finding> findings = new ArrayList<>();
    long history = group.historyOf(source.getLast());
    GroupRestore restore =
        new GroupRestore(
            new Cut(
                0,
                history,
                lastHybrid,
                provedOp,
                complete,
                complete && lastHybrid == Long.MAX_VALUE && later.isEmpty(),
                !later.isEmpty(),
                parting,
                group.wallMillis,
                drill,
                Attachment.NONE,
                retention,
                List.of(),
                messages),
            rows,
            entries -> {
              rows.apply(entries);
              first.addAll(entries);
            },
            findings::add);
    add(restore, source, 0);
    for (List<Entry> log : later) {
      long start = restore.beginLaterHistory(group.historyOf(log.getLast()), startOf(log).encode());
      add(restore, log, (int) start);
    }
    idle.forEach(
        log -> restore.addIdleHistory(group.historyOf(log.getLast()), startOf(log).encode()));
    restore.finish();
    group.found(first);
    return findings;
  }

  private void add(GroupRestore restore, List<Entry> log, int afterOp) {
    boolean hasGap = log.equals(logWithGap);
    if (hasGap) {
      restore.add(log.subList(afterOp, gapAfterOp));
      MemoryRows checkpoint = new MemoryRows();
      checkpoint.apply(otherBranch != null ? otherBranch : log.subList(0, gapThroughOp));
      restore.bridgeGap(checkpoint);
    }
    restore.add(log.subList(hasGap ? gapThroughOp : afterOp, log.size()));
  }

  private static GroupMetadata startOf(List<Entry> log) {
    // Only a restore's entries have the view 0.
    int start = log.stream().map(Entry::view).toList().lastIndexOf(0L) + 1;
    MemoryRows began = new MemoryRows();
    began.apply(log.subList(0, start));
    return GroupMetadata.read(began);
  }
}
