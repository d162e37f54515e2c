package dev.semel.simulator.check;

import dev.semel.backup.layout.ArchivedCheckpoint;
import dev.semel.backup.layout.ArchivedHistory;
import dev.semel.backup.read.GroupEnd;
import dev.semel.backup.read.HistoryReader;
import dev.semel.base.Interval;
import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.world.Drive;
import dev.semel.simulator.world.FakeProcess;
import dev.semel.simulator.world.FakeStore;
import dev.semel.simulator.world.Rare;
import dev.semel.simulator.world.Violation;
import dev.semel.simulator.world.World;
import dev.semel.storage.DamagedDisk;
import dev.semel.storage.StateStore;
import dev.semel.storage.blocks.BlockStore;
import dev.semel.vsr.log.Entry;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * At any moment the archive restores each group to a prefix of its committed log, and never to a
 * shorter one than before. Once faults stop, it catches up.
 */
public final class ArchiveRestores implements Checker {
  private static final long PERIOD_NANOS = 250 * World.MILLI;
  private static final String RULE = "the archive restores a prefix of the committed log";

  private final World world;
  private final CommittedLogs logs;
  private final ArchivedHistory history;
  private final Interval audits = new Interval(PERIOD_NANOS);
  private final Map<Integer, GroupEnd> ends = new HashMap<>();

  /** What each group had committed when the faults stopped. Later decisions are due too. */
  private final Map<Integer, Long> dueOps = new HashMap<>();

  public ArchiveRestores(World world, CommittedLogs logs, ArchivedHistory history) {
    this.world = world;
    this.logs = logs;
    this.history = history;
  }

  @Override
  public void observe(Event event) {
    if (!audits.take(world.now())) {
      return;
    }
    for (int group = 0; group < logs.groups(); group++) {
      try {
        if (ends.containsKey(group) || history.checkpoints(group).series().last() > 0) {
          audit(group, new HistoryReader(history));
        }
      } catch (IOException | DamagedDisk fault) {
        throw new Violation("the archive stays restorable", String.valueOf(fault.getMessage()));
      }
    }
  }

  @Override
  public @Nullable String unfinished() {
    for (int group = 0; group < logs.groups(); group++) {
      dueOps.putIfAbsent(group, logs.of(group).getLast().op());
    }
    for (int group = 0; group < logs.groups(); group++) {
      long dueOp = Math.max(dueOps.getOrDefault(group, 0L), logs.decidedOp(group));
      GroupEnd end = ends.get(group);
      if (end == null || end.op() < dueOp) {
        return "the archive lacks op " + dueOp + " of group " + group;
      }
    }
    return null;
  }

  private void audit(int group, HistoryReader reader) throws IOException, DamagedDisk {
    GroupEnd end = reader.end(group);
    GroupEnd before = ends.put(group, end);
    if (end.op() >= logs.of(group).size() || (before != null && end.op() < before.op())) {
      throw new Violation(RULE, "group " + group + " now ends at op " + end.op());
    }
    long[] afterOps = new long[logs.groups()];
    long[] throughOps = new long[logs.groups()];
    afterOps[group] = end.latest().op();
    throughOps[group] = end.op();
    reader.replay(
        afterOps, throughOps, run -> run.entries().forEach(entry -> compare(group, entry)));
    for (ArchivedCheckpoint kept : reader.checkpoints(group)) {
      history.checkpoints(group).read(kept, _ -> {});
    }
    if (before != null && before.latest().number() != end.latest().number()) {
      install(group, end.latest());
      afterOps[group] = before.op();
      if (reader.replayAvailable(afterOps, throughOps, _ -> {})[group] < end.op()) {
        world.reached(Rare.ARCHIVE_GAP_BRIDGED);
      }
    }
  }

  private void compare(int group, Entry archived) {
    Entry committed = logs.entriesAfter(group, archived.op() - 1).getFirst();
    if (committed.view() != archived.view() || !Arrays.equals(committed.body(), archived.body())) {
      throw new Violation(RULE, "group " + group + " has another entry at op " + archived.op());
    }
  }

  /** It uses a world of its own, so that checking changes nothing in the run. */
  private void install(int group, ArchivedCheckpoint checkpoint) throws IOException, DamagedDisk {
    World apart = new World(0, null);
    StateStore.Install install =
        new FakeStore(apart, new Drive(apart, World.MILLI), 0)
            .open(
                new FakeProcess(apart, _ -> {}),
                BlockStore.Settings.DEFAULT,
                (_, reached, image, _) ->
                    new StoredState(logs).observe(new Event.Stored(0, group, reached, image, true)))
            .beginInstall(group);
    history.checkpoints(group).read(checkpoint, install::add);
    install.commit(checkpoint.checkpoint());
  }
}
