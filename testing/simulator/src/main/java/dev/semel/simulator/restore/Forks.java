package dev.semel.simulator.restore;

import dev.semel.backup.layout.ArchivedCheckpoint;
import dev.semel.backup.layout.ArchivedHistory;
import dev.semel.backup.layout.HeldOps;
import dev.semel.backup.layout.Series;
import dev.semel.backup.layout.StreamSegment;
import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.history.History;
import dev.semel.simulator.world.Violation;
import dev.semel.vsr.log.Entry;
import dev.semel.vsr.log.Members;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * A group refuses its clients as forked exactly if its disks have lost an entry that the archive
 * names, and no history holds two logs. It goes by what replicas commit and what the storage holds.
 */
final class Forks implements Checker {
  static final String RULE = "a group is forked exactly if it has lost an archived entry";

  /** A restore begins at a higher multiple of this, and no run has as many reconfigurations. */
  private static final int EPOCHS_AN_ERA = 60_000;

  private final History run;

  /** By group, the hash at each op of the present history's present log. */
  private final Map<Integer, NavigableMap<Long, Long>> logs = new HashMap<>();

  /** By group, the log that it had when its disks were put back. */
  private final Map<Integer, NavigableMap<Long, Long>> formerLogs = new HashMap<>();

  private final BitSet forked = new BitSet();
  private final BitSet refusing = new BitSet();
  private final int[] eras;
  private final long[] highestViews;

  /** The groups that have gone on in an earlier view than one which had begun before. */
  private final BitSet lostAView = new BitSet();

  private boolean mayHaveArchivedAnAlarm;

  /** Each group's highest op in the storage when the disks were put back; empty until then. */
  private List<Long> heldOps = List.of();

  Forks(History run, int groups) {
    eras = new int[groups];
    highestViews = new long[groups];
    this.run = run;
  }

  void onHistoryBegun() {
    lostAView.andNot(forked);
    mayHaveArchivedAnAlarm |= !lostAView.isEmpty();
    lostAView.clear();
    formerLogs.clear();
    forked.clear();
    refusing.clear();
    heldOps = List.of();
  }

  /** It happens at most once in a history, while no node runs. */
  void onDisksPutBack(ArchivedHistory history) throws IOException {
    heldOps = HeldOps.read(history, eras.length).highest();
    logs.forEach((group, log) -> formerLogs.put(group, new TreeMap<>(log)));
  }

  @Override
  public void observe(Event event) {
    if (event instanceof Event.Learnt(int _, int group, Entry entry)) {
      int era = Members.epochOf(entry.view()) / EPOCHS_AN_ERA;
      if (era < eras[group]) {
        return; // Its cluster has survived a take-over.
      } else if (era > eras[group]) {
        eras[group] = era;
        logs.remove(group);
      }
      NavigableMap<Long, Long> log = logs.computeIfAbsent(group, _ -> new TreeMap<>());
      if (log.getOrDefault(entry.op(), entry.hash()) != entry.hash()) {
        log.tailMap(entry.op(), true).clear();
        if (!heldOps.isEmpty() && heldOps.get(group) >= entry.op()) {
          forked.set(group);
        }
      }
      if (log.put(entry.op(), entry.hash()) == null
          && !heldOps.isEmpty()
          && entry.view() < highestViews[group]) {
        lostAView.set(group);
      }
      highestViews[group] = Math.max(highestViews[group], entry.view());
    }
  }

  /**
   * Whether the disks of an earlier history lost a view of a group, and no archived entry. That
   * group went on archiving, also the alarm of any receiver that had seen the view.
   */
  boolean mayHaveArchivedAnAlarm() {
    return mayHaveArchivedAnAlarm;
  }

  /** It is known once the group has committed an entry of its own since its disks went back. */
  boolean hasLostArchivedEntry(int group) {
    return forked.get(group);
  }

  boolean hasRefused(int group) {
    return refusing.get(group);
  }

  void onRefused(int group) {
    refusing.set(group);
    if (!forked.get(group)) {
      run.fail(new Violation(RULE, "group " + group + " has lost none, and refuses its clients"));
    }
  }

  /** A forked group's objects must all be of its former log, and any other's of its present one. */
  void checkOneLog(ArchivedHistory history) throws IOException {
    for (int stream : history.streams()) {
      Series<StreamSegment> series = history.stream(stream);
      for (long number = series.last(); number > 0 && series.has(number); number--) {
        for (StreamSegment.Run run : series.get(number).runs()) {
          run.entries().forEach(entry -> check(run.group(), entry.op(), entry.hash()));
        }
      }
    }
    for (int group = 0; group < eras.length; group++) {
      Series<ArchivedCheckpoint> series = history.checkpoints(group).series();
      for (long number = series.last(); number > 0 && series.has(number); number--) {
        ArchivedCheckpoint each = series.get(number);
        if (each.checkpoint().hash() != 0) {
          check(group, each.op(), each.checkpoint().hash());
        }
      }
    }
  }

  private void check(int group, long op, long hash) {
    Map<Long, Long> log = (forked.get(group) ? formerLogs : logs).get(group);
    if (log == null || !Long.valueOf(hash).equals(log.get(op))) {
      throw new Violation("a history holds one log", "group " + group + " op " + op);
    }
  }
}
