package dev.semel.server.restore;

import dev.semel.backup.layout.Archive;
import dev.semel.backup.layout.ArchivedCheckpoint;
import dev.semel.backup.layout.StandbyNote;
import dev.semel.backup.layout.StandbyNote.Position;
import dev.semel.backup.read.HistoryReader;
import dev.semel.backup.read.IoTasks;
import dev.semel.backup.read.LogPoint;
import dev.semel.rows.Rows;
import dev.semel.server.map.NodeEntry;
import dev.semel.storage.StateStore;
import dev.semel.vsr.log.Entry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tries a take-over's plan for all nodes, while the old cluster is still unharmed.
 *
 * @param notes where a standby has noted its groups, whose checkpoints are then not read; or null
 *     unless the nodes are restored from that standby
 */
public record TakeOverTrial(
    Archive archive,
    @Nullable Archive notes,
    int node,
    EmptyStores stores,
    Executor workers,
    Executor readers)
    implements Planner.Trial {
  /** Work on a store that is thrown away afterwards. */
  public interface StoreWork<T> {
    T on(StateStore store) throws IOException;
  }

  /** Lends one empty store at a time. */
  public interface EmptyStores {
    <T> T lend(RestorePlan plan, StoreWork<T> work) throws IOException;
  }

  @Override
  public void run(RestorePlan plan) throws IOException {
    if (plan.hasLedger() || stores.lend(plan, store -> mayLackEntries(plan, store.rows(0)))) {
      buildAll(plan);
    }
  }

  /** Only a group's state shows whether it can be cut. The disk has room for one node's groups. */
  private void buildAll(RestorePlan plan) throws IOException {
    int most = Math.max(1, StoreBuilder.groupsOf(node, plan).size());
    for (List<Integer> groups :
        IntStream.range(0, plan.groups().size())
            .boxed()
            .gather(Gatherers.windowFixed(most))
            .toList()) {
      var _ =
          stores.lend(
              plan,
              store ->
                  new StoreBuilder(
                          archive, plan, node, groups, true, store, workers, readers, _ -> {})
                      .build());
    }
  }

  /**
   * A restore to the end follows a disaster, so it builds twice only if it may be refused. This
   * reads all that it needs, and returns whether an entry is missing, or a group has heard of one
   * that the plan lacks.
   */
  private boolean mayLackEntries(RestorePlan plan, Rows empty) throws IOException {
    // An incomplete archive may lack messages, and its entries may be too old to scan.
    boolean isChecked = plan.groups().stream().anyMatch(RestorePlan.Group::complete);
    List<Reading> all = new ArrayList<>();
    for (String name :
        plan.groups().stream().map(it -> it.source().history()).distinct().toList()) {
      List<Integer> numbers =
          IntStream.range(0, plan.groups().size())
              .filter(it -> plan.groups().get(it).source().history().equals(name))
              .boxed()
              .toList();
      Map<Integer, ArchivedCheckpoint> checkpoints = checkpointsOf(numbers, name, plan);
      List<Reading> noted =
          readToEnd(plan, name, notedIn(name, plan, checkpoints, empty), isChecked);
      List<Reading> others = new ArrayList<>();
      for (int group : numbers) {
        if (noted.stream().noneMatch(it -> it.group == group)) {
          var _ = plan.groups().get(group).requireCheckpoint(group);
          LogPoint start = LogPoint.of(Objects.requireNonNull(checkpoints.get(group)).checkpoint());
          others.add(new Reading(group, start, new HeardOps(empty)));
        }
      }
      IoTasks.forEach(
          others,
          it ->
              archive
                  .history(name)
                  .checkpoints(it.group)
                  .read(Objects.requireNonNull(checkpoints.get(it.group)), it.heard::addPart),
          workers);
      if (readToEnd(plan, name, others, isChecked).size() < others.size()) {
        return true;
      }
      all.addAll(noted);
      all.addAll(others);
    }
    return isChecked && all.stream().anyMatch(it -> it.heard.goesBeyond(plan));
  }

  /** By group, the checkpoint that the plan starts from, if it names one. */
  private Map<Integer, ArchivedCheckpoint> checkpointsOf(
      List<Integer> groups, String history, RestorePlan plan) throws IOException {
    Map<Integer, ArchivedCheckpoint> found = new ConcurrentSkipListMap<>();
    IoTasks.forEach(
        groups.stream().filter(it -> plan.groups().get(it).checkpoint() > 0).toList(),
        group ->
            found.put(
                group,
                archive
                    .history(history)
                    .checkpoints(group)
                    .series()
                    .get(plan.groups().get(group).checkpoint())),
        workers);
    return found;
  }

  /** The groups that a node of the standby has brought at least as far as these checkpoints. */
  private Collection<Reading> notedIn(
      String history, RestorePlan plan, Map<Integer, ArchivedCheckpoint> checkpoints, Rows empty)
      throws IOException {
    Map<Integer, Reading> furthest = new TreeMap<>();
    for (NodeEntry each : plan.request().nodes()) {
      StandbyNote note = notes == null ? null : notes.standby(history).latest(each.id());
      for (Position noted : note == null ? List.<Position>of() : note.groups()) {
        ArchivedCheckpoint checkpoint = checkpoints.get(noted.group());
        if (plan.groups().get(noted.group()).source().history().equals(history)
            && (checkpoint == null || noted.op() >= checkpoint.op())
            && noted.hash() != 0
            && plan.groups().get(noted.group()).endHash() != 0) {
          LogPoint point = new LogPoint(noted.op(), noted.hash());
          furthest.merge(
              noted.group(),
              new Reading(noted.group(), point, new HeardOps(empty, noted)),
              (a, b) -> a.point.op() >= b.point.op() ? a : b);
        }
      }
    }
    return furthest.values();
  }

  /** Returns those whose entries lead to the plan's end. */
  private List<Reading> readToEnd(
      RestorePlan plan, String history, Collection<Reading> readings, boolean scans)
      throws IOException {
    if (readings.isEmpty()) {
      return List.of();
    }
    Reading[] byGroup = new Reading[plan.groups().size()];
    long[] after = new long[byGroup.length];
    long[] hashes = new long[after.length];
    long[] through = new long[after.length];
    for (Reading each : readings) {
      byGroup[each.group] = each;
      after[each.group] = each.point.op();
      hashes[each.group] = each.point.hash();
      through[each.group] = plan.groups().get(each.group).source().endOp();
    }
    EntryBatches batches =
        new EntryBatches(workers, (group, entries) -> byGroup[group].heard.addEntries(entries));
    var _ =
        new HistoryReader(archive.history(history))
            .replayAvailable(
                after,
                hashes,
                through,
                readers,
                run -> {
                  Entry last = run.entries().getLast();
                  byGroup[run.group()].point = new LogPoint(last.op(), last.hash());
                  if (scans) {
                    batches.add(run);
                  }
                });
    batches.flush();
    return readings.stream()
        .filter(it -> it.point.mayBe(plan.groups().get(it.group).end()))
        .toList();
  }

  /** How far one group's log has been read, and what it has heard by then. */
  private static final class Reading {
    final int group;
    final HeardOps heard;
    LogPoint point;

    Reading(int group, LogPoint point, HeardOps heard) {
      this.group = group;
      this.point = point;
      this.heard = heard;
    }
  }
}
