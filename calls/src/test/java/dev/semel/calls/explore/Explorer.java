package dev.semel.calls.explore;

import dev.semel.base.Invariant;
import dev.semel.calls.explore.ViewChanges.Aftermath;
import dev.semel.calls.explore.ViewChanges.Snapshot;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Visits every world that a scenario can reach, nearest first, so that a failure comes with a
 * shortest run.
 */
final class Explorer {
  /** A run that breaks a promise. */
  static final class Counterexample extends AssertionError {
    private static final long serialVersionUID = 1;

    final String promise;
    final int moves;

    Counterexample(String promise, List<String> run) {
      super("this run breaks \"" + promise + "\":\n  " + String.join("\n  ", run));
      this.promise = promise;
      this.moves = run.size();
    }
  }

  private final Primary primary;
  private final ViewChanges views;
  private final List<World> worlds = new ArrayList<>();
  private final Object2IntOpenHashMap<World> numbers = new Object2IntOpenHashMap<>();
  private final IntArrayList parents = new IntArrayList();

  private final Edges all = new Edges();
  private final Edges ordinary = new Edges();

  /** The names of the moves by which a lost history first led to a world. */
  private final Map<Integer, Object> rollbacks = new HashMap<>();

  private final List<Aftermath> aftermaths = new ArrayList<>();
  private final Object2IntOpenHashMap<Aftermath> aftermathNumbers = new Object2IntOpenHashMap<>();

  /** For each world, the aftermaths of all that it can lead to, itself included. */
  private final List<BitSet> futures = new ArrayList<>();

  private final Map<Snapshot, BitSet> tried = new HashMap<>();

  /** The moves of each world in turn, as the numbers of the worlds that they lead to. */
  private static final class Edges {
    final IntArrayList targets = new IntArrayList();
    final IntArrayList ends = IntArrayList.of(0);

    void endWorld() {
      ends.add(targets.size());
    }

    IntList from(int world) {
      return targets.subList(ends.getInt(world), ends.getInt(world + 1));
    }
  }

  private Explorer(Rules rules, Scenario scenario) {
    primary = new Primary(rules, scenario);
    views = new ViewChanges(primary);
  }

  /** Returns how many worlds there are, or throws a {@link Counterexample}. */
  static int explore(Rules rules, Scenario scenario) {
    Explorer explorer = new Explorer(rules, scenario);
    explorer.numberOf(new World(), -1);
    for (int first = 0; first < explorer.worlds.size(); ) {
      int end = explorer.visitFrom(first);
      if (scenario.allows(Trouble.PUT_BACK) || scenario.allows(Trouble.RESTORE)) {
        explorer.findFutures(first, end);
        explorer.rollBack(first, end);
      }
      first = end;
    }
    explorer.checkThatAllEnd();
    return explorer.worlds.size();
  }

  /** Follows every move that keeps the log, and returns how many worlds there are then. */
  private int visitFrom(int first) {
    for (int from = first; from < worlds.size(); from++) {
      World world = worlds.get(from);
      try {
        for (Move move : Moves.of(primary, world)) {
          World next = after(world, move);
          if (!next.equals(world)) {
            int to = numberOf(next, from);
            all.targets.add(to);
            if (move.trouble() == Trouble.NONE) {
              ordinary.targets.add(to);
            }
          }
        }
      } catch (Violation | Invariant.Broken broken) {
        throw new Counterexample(broken.getMessage(), runTo(from));
      }
      all.endWorld();
      ordinary.endWorld();
    }
    return worlds.size();
  }

  private void findFutures(int first, int end) {
    for (int i = first; i < end; i++) {
      BitSet own = new BitSet();
      own.set(
          aftermathNumbers.computeIfAbsent(
              views.aftermathOf(worlds.get(i)),
              (Aftermath found) -> {
                aftermaths.add(found);
                return aftermaths.size() - 1;
              }));
      futures.add(own);
    }
    for (boolean hasGrown = true; hasGrown; ) {
      hasGrown = false;
      for (int i = end - 1; i >= first; i--) {
        BitSet future = futures.get(i);
        int before = future.cardinality();
        all.from(i).forEach(to -> future.or(futures.get(to)));
        hasGrown |= future.cardinality() > before;
      }
    }
  }

  /**
   * Takes the log back to each world from each that can follow it. A lost history leaves only its
   * aftermath, so no world needs to carry a snapshot, and rollbacks need no bound.
   */
  private void rollBack(int first, int end) {
    for (int i = first; i < end; i++) {
      World world = worlds.get(i);
      if (world.isAnswered()) {
        continue;
      }
      Snapshot snapshot = views.snapshotOf(world);
      BitSet known = tried.computeIfAbsent(snapshot, _ -> new BitSet());
      BitSet fresh = (BitSet) futures.get(i).clone();
      fresh.andNot(known);
      known.or(fresh);
      for (int found : fresh.stream().toArray()) {
        for (Move move : views.losingTheLog(snapshot, aftermaths.get(found))) {
          int size = worlds.size();
          if (primary.scenario().allows(move.trouble())
              && numberOf(after(world, move), i) == size) {
            rollbacks.put(size, move.name());
          }
        }
      }
    }
  }

  private static World after(World world, Move move) {
    World next = world.copy();
    move.change().accept(next);
    next.forgetWhatCannotMatter();
    return next;
  }

  private int numberOf(World world, int parent) {
    return numbers.computeIfAbsent(
        world,
        _ -> {
          worlds.add(world);
          parents.add(parent);
          return worlds.size() - 1;
        });
  }

  /**
   * Checks that ordinary moves, in any order, lead from every world to an outcome. So they must
   * form no cycle, and stop only where the outcome has committed.
   */
  private void checkThatAllEnd() {
    int[] ways = new int[worlds.size()];
    ordinary.targets.forEach(to -> ways[to]++);
    IntArrayList free = new IntArrayList();
    for (int i = 0; i < ways.length; i++) {
      if (ordinary.from(i).isEmpty() && !worlds.get(i).isAnswered()) {
        throw new Counterexample(Violation.ENDS, runTo(i));
      } else if (ways[i] == 0) {
        free.add(i);
      }
    }
    while (!free.isEmpty()) {
      for (int to : ordinary.from(free.popInt()).toIntArray()) {
        if (--ways[to] == 0) {
          free.add(to);
        }
      }
    }
    for (int i = 0; i < ways.length; i++) {
      if (ways[i] > 0) { // It is on a cycle, or follows one.
        throw new Counterexample(Violation.ENDS, runTo(i));
      }
    }
  }

  private List<String> runTo(int last) {
    ArrayDeque<String> run = new ArrayDeque<>();
    for (int to = last; to > 0; to = parents.getInt(to)) {
      World before = worlds.get(parents.getInt(to));
      World world = worlds.get(to);
      Object name = rollbacks.get(to);
      if (name == null) {
        name =
            Moves.of(primary, before).stream()
                .filter(move -> after(before, move).equals(world))
                .findFirst()
                .orElseThrow()
                .name();
      }
      run.push(name + (world.state.equals(before.state) ? "" : " -> " + world.state));
    }
    return List.copyOf(run);
  }
}
