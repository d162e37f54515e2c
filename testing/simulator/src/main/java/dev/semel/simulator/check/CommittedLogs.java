package dev.semel.simulator.check;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.semel.engine.Engine;
import dev.semel.rows.Change;
import dev.semel.rows.GroupChanges;
import dev.semel.simulator.history.Catalogues;
import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.Decision;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.history.History;
import dev.semel.simulator.workload.ChainApp;
import dev.semel.simulator.world.GroupImage;
import dev.semel.simulator.world.Rare;
import dev.semel.simulator.world.Violation;
import dev.semel.simulator.world.World;
import dev.semel.vsr.log.Entry;
import dev.semel.vsr.log.Members;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Agreement: all replicas commit the same entry at each op. This class keeps each group's committed
 * log, with the state after every entry, and tells the other checkers which decisions are in it.
 */
public final class CommittedLogs implements Checker {
  /** A group just after an entry, first known to be committed at {@code nanos}. */
  public record Point(
      long op, long entryView, long hash, Members members, GroupImage image, long nanos) {}

  private final World world;
  private final History history;
  private final Catalogues catalogues;
  private final List<List<Point>> points = new ArrayList<>();
  private final List<List<Entry>> entries = new ArrayList<>();
  private final Set<Decision> committed = new HashSet<>();
  private final Map<Integer, Long> decidedOps = new HashMap<>();

  public CommittedLogs(
      World world, History history, Catalogues catalogues, List<Members> founders) {
    this.world = world;
    this.history = history;
    this.catalogues = catalogues;
    for (Members members : founders) {
      points.add(new ArrayList<>(List.of(new Point(0, 0, 0, members, GroupImage.EMPTY, 0))));
      entries.add(new ArrayList<>());
    }
  }

  /** The group's history so far, indexed by op. */
  public List<Point> of(int group) {
    return points.get(group);
  }

  /** The group's committed entries after {@code op}. */
  public List<Entry> entriesAfter(int group, long op) {
    return entries.get(group).subList((int) op, entries.get(group).size());
  }

  /** The group's last entry that holds a handler's decision, or 0. */
  public long decidedOp(int group) {
    return decidedOps.getOrDefault(group, 0L);
  }

  public int groups() {
    return points.size();
  }

  @Override
  public void observe(Event event) {
    if (!(event instanceof Event.Learnt(int _, int group, Entry entry))) {
      return;
    }
    List<Entry> log = entries.get(group);
    if (entry.op() > log.size()) {
      extend(group, entry);
      return;
    }
    Entry first = log.get((int) entry.op() - 1);
    if (first.view() != entry.view()
        || first.hash() != entry.hash()
        || !Arrays.equals(first.body(), entry.body())) {
      throw new Violation(
          "committed logs agree",
          "%s, but the entry of view %x was".formatted(event, first.view()));
    }
  }

  private void extend(int group, Entry entry) {
    Point last = of(group).getLast();
    if (entry.op() != last.op() + 1 || entry.previousView() != last.entryView()) {
      throw new Violation(
          "committed logs agree", "group " + group + " op " + entry.op() + " follows another log");
    }
    if (entry.hash() != entry.chainedTo(last.hash()).hash()) {
      throw new Violation("entries are chained by hash", "group " + group + " op " + entry.op());
    }
    if (Members.epochOf(entry.view()) != last.members().epoch()
        && !trailsReconfiguration(entry, last)) {
      throw new Violation(
          "an entry is committed by the members of its epoch",
          "group " + group + " op " + entry.op() + " under " + last.members());
    }
    GroupChanges changes = Engine.apply(last.image(), List.of(entry)).changes();
    GroupImage image = last.image().with(changes);
    Members members = last.members().after(entry);
    entries.get(group).add(entry);
    of(group).add(new Point(entry.op(), entry.view(), entry.hash(), members, image, world.now()));
    count(entry, last.members(), members);
    for (Decision decision : addDecisions(changes, committed)) {
      decidedOps.put(group, entry.op());
      history.record(new Event.Committed(decision));
    }
  }

  /** The decisions that these changes add to the known ones, each after its parent. */
  private List<Decision> addDecisions(GroupChanges changes, Set<Decision> known) {
    List<Decision> added = new ArrayList<>();
    for (Change change : changes.permanent()) {
      Decision next = headIn(change.key(), change.value());
      // One entry may hold several decisions of a key, of which only the last shows in its head.
      for (int first = added.size(); next != null; ) {
        added.add(first, next);
        known.add(next);
        next = known.contains(next.parent()) ? null : next.parent();
      }
    }
    return added;
  }

  /** The decision that a row names, if it is a key's head. */
  private @Nullable Decision headIn(byte[] key, byte @Nullable [] value) {
    return value != null && new String(key, ISO_8859_1).endsWith(ChainApp.HEAD)
        ? catalogues.decisions().named(value)
        : null;
  }

  /**
   * View starts that directly follow a reconfiguration, and belong to the epoch that it ended, may
   * stay in the next epoch's log.
   */
  private static boolean trailsReconfiguration(Entry entry, Point last) {
    return entry.kind() == Entry.Kind.VIEW_START
        && entry.view() > last.entryView()
        && Members.epochOf(entry.view()) == Members.epochOf(last.entryView());
  }

  private void count(Entry entry, Members before, Members after) {

    if (entry.kind() == Entry.Kind.VIEW_START) {
      world.reached(Rare.VIEW_STARTED);
    }
    if (after.size() != before.size()) {
      if (after.size() != before.size() + 1 || !after.slots().containsAll(before.slots())) {
        throw new Violation("a group grows by one member", before + " became " + after);
      }
      world.reached(Rare.MEMBER_ADDED);
      return;
    }
    for (int slot = 0; slot < before.size(); slot++) {
      if (!before.slots().get(slot).equals(after.slots().get(slot))) {
        boolean sameNode = before.slots().get(slot).node() == after.slots().get(slot).node();
        world.reached(sameNode ? Rare.MEMBER_DISK_REPLACED : Rare.MEMBER_MOVED);
      }
    }
  }
}
