package dev.semel.server.restore;

import dev.semel.backup.layout.ArchivedCheckpoint;
import dev.semel.backup.layout.ArchivedHistory;
import dev.semel.backup.layout.CheckpointShelf;
import dev.semel.backup.layout.StandbyNote;
import dev.semel.backup.read.HistoryReader;
import dev.semel.backup.read.IoTasks;
import dev.semel.backup.read.LogPoint;
import dev.semel.backup.store.BadArchive;
import dev.semel.storage.StateStore;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one node's groups near the end of an archived history. None of its choices bears on the
 * rows: a {@link StoreBuilder} keeps a group only at the very op and hash that its plan names. See
 * journal/decisions/restore/standby.md.
 */
public final class Follower {
  /**
   * What a round has come to.
   *
   * @param behind why each group is not at the archive's end
   * @param damaged what is wrong with each group's latest checkpoint
   */
  public record Round(
      StandbyNote note, Map<Integer, String> behind, Map<Integer, String> damaged) {}

  /** So many groups' checkpoints are checked in a round. Each takes about five requests. */
  private static final int CHECKS_A_ROUND = 4;

  private final ArchivedHistory history;
  private final StateStore store;
  private final Executor workers;
  private final FollowedGroups stored;
  private final List<Group> groups;
  private final ArrayDeque<Group> checkOrder;
  private boolean hasBegun;
  private long currentMillis;

  /**
   * The workers write to the store, and the readers wait for the archive.
   *
   * @param earlier this node's last note of the history
   */
  public Follower(
      ArchivedHistory history,
      List<Integer> numbers,
      @Nullable StandbyNote earlier,
      StateStore store,
      Executor workers,
      Executor readers) {
    // A lost segment is a gap like any other, and the hashes show every gap.
    this.history = history.skippingBadObjects();
    this.store = store;
    this.workers = workers;
    stored = new FollowedGroups(store, workers, readers);
    groups =
        numbers.stream()
            .map(
                it ->
                    new Group(
                        it,
                        new PartChecks(
                            it,
                            history.checkpoints(it),
                            earlier == null ? null : earlier.checkedOf(it))))
            .toList();
    checkOrder = new ArrayDeque<>(groups);
  }

  /** Stores what the archive holds now. Returns once that is durable. */
  public Round follow(long nowMillis) throws IOException {
    HistoryReader reader = new HistoryReader(history);
    if (!hasBegun) {
      List<Integer> numbers = groups.stream().map(it -> it.number).toList();
      stored.keepOnly(numbers);
      Set<Integer> goingOn = stored.thatMayGoOn(numbers, reader);
      for (Group group : groups) {
        group.needsCheckpoint = !goingOn.contains(group.number);
      }
    }
    // The entries that a failed round did not get may have expired by the next.
    hasBegun = false;
    IoTasks.forEach(groups, Group::installIfNeeded, workers);
    Map<Integer, Long> throughOps = new TreeMap<>();
    groups.stream()
        .filter(it -> !it.needsCheckpoint)
        .forEach(it -> throughOps.put(it.number, reader.markedEnd(it.number).op()));
    stored.advance(reader, throughOps);
    store.flush();
    hasBegun = true;
    checkCheckpoints();

    Map<Integer, String> behind = new TreeMap<>();
    Map<Integer, String> damaged = new TreeMap<>();
    for (Group group : groups) {
      String damage = group.checks.damage();
      if (damage != null) {
        damaged.put(group.number, damage);
      }
      if (!group.review(reader.markedEnd(group.number))) {
        behind.put(group.number, group.trouble);
      }
    }
    currentMillis = behind.isEmpty() ? nowMillis : currentMillis;
    int count = reader.manifest().description().groups();
    return new Round(
        new StandbyNote(
            currentMillis,
            groups.stream()
                .filter(it -> !it.needsCheckpoint)
                .map(
                    it ->
                        HeardOps.positionOf(
                            it.number, stored.pointOf(it.number), store.rows(it.number), count))
                .toList(),
            groups.stream().map(it -> it.checks.checked()).filter(Objects::nonNull).toList()),
        behind,
        damaged);
  }

  private void checkCheckpoints() throws IOException {
    List<Group> next = new ArrayList<>();
    while (next.size() < CHECKS_A_ROUND && !checkOrder.isEmpty()) {
      next.add(checkOrder.remove());
    }
    checkOrder.addAll(next);
    if (!history.isSealed()) {
      IoTasks.forEach(next, it -> it.checks.check(), workers);
    }
  }

  /** One worker at a time has it. */
  private final class Group {
    final int number;
    final PartChecks checks;
    boolean needsCheckpoint;
    String trouble = "the archive has no checkpoint of it yet";

    /** A checkpoint that has not led to the end, so that only another is worth installing. */
    @Nullable ArchivedCheckpoint tried;

    /** Where the last round has left it short of the end. */
    @Nullable LogPoint stoppedAt;

    Group(int number, PartChecks checks) {
      this.number = number;
      this.checks = checks;
    }

    void installIfNeeded() throws IOException {
      if (!needsCheckpoint) {
        return;
      }
      CheckpointShelf shelf = history.checkpoints(number);
      try {
        ArchivedCheckpoint latest = shelf.series().latest();
        // A checkpoint can arrive after the seal, and so lie beyond the take-over's plan.
        if (latest != null && !latest.equals(tried) && !history.isSealed()) {
          install(shelf, latest);
        }
      } catch (BadArchive fault) {
        trouble = String.valueOf(fault.getMessage());
      }
    }

    private void install(CheckpointShelf shelf, ArchivedCheckpoint latest) throws IOException {
      try {
        stored.install(number, shelf, latest, _ -> {});
      } catch (BadArchive fault) {
        tried = latest;
        throw fault;
      }
      tried = latest;
      checks.onRead(latest);
      needsCheckpoint = false;
      stoppedAt = null;
    }

    /**
     * Returns whether it has all that the streams show. They are read one after another, so a gap
     * counts only if the next round meets it too.
     */
    boolean review(LogPoint end) {
      LogPoint point = stored.pointOf(number);
      if (needsCheckpoint) {
        return false;
      } else if (point.op() > end.op() || point.mayBe(end)) {
        tried = null;
        stoppedAt = null;
        return true;
      }
      trouble = "the archive's log does not go on from its entry " + point.op();
      needsCheckpoint = point.equals(stoppedAt);
      stoppedAt = point;
      return false;
    }
  }
}
