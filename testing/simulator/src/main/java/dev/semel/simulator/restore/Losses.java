package dev.semel.simulator.restore;

import static java.util.function.BinaryOperator.maxBy;

import dev.semel.backup.layout.ArchivedCheckpoint;
import dev.semel.backup.layout.ArchivedHistory;
import dev.semel.backup.layout.HeldOps;
import dev.semel.backup.layout.Mark;
import dev.semel.backup.layout.Series;
import dev.semel.backup.layout.StreamSegment;
import dev.semel.backup.read.HistoryReader;
import dev.semel.format.effect.EffectId;
import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.history.ObservedCall;
import dev.semel.simulator.world.Violation;
import dev.semel.vsr.log.Checkpoint;
import dev.semel.vsr.log.Entry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * What the world has done that no restore can make up for. It goes by the faults, the operator's
 * words and the storage's objects, and never by what a restore concludes.
 */
final class Losses implements Checker {
  /** A call that did not wait for the storage. The entries behind it lie between these ops. */
  private record Exposure(ObservedCall call, long afterOp, long throughOp) {}

  record Position(int group, long op) {}

  private static final BinaryOperator<Entry> LATER =
      maxBy(Comparator.comparingLong(Entry::view).thenComparingLong(Entry::op));

  /** The last committed entry of each group of the present history. */
  private final Map<Integer, Entry> committed = new TreeMap<>();

  /** The entry that began each group's latest view, and its members' latest checkpoint. */
  private final Map<Integer, Entry> viewStarts = new TreeMap<>();

  private final Map<Integer, Checkpoint> checkpoints = new TreeMap<>();

  /** For each intent, a committed op from before the present history first emitted it. */
  private final Map<Integer, Long> emittedAfter = new HashMap<>();

  private final List<Exposure> exposures = new ArrayList<>();
  private final Set<EffectId> acted = new HashSet<>();
  private final Set<EffectId> unrecorded = new HashSet<>();
  private final Set<Integer> unprotected = new HashSet<>();
  private boolean isGated = true;

  /** The calls of a loss that no restore has been told of, and no surviving node knew. */
  private List<ObservedCall> hidden = List.of();

  /** The fenced calls of such a loss whose very IDs the storage lacks. */
  private List<EffectId> telltales = List.of();

  /** Whether each call waits until a storage has it that will also keep it. */
  boolean isGated() {
    return isGated;
  }

  void openGate() {
    isGated = false;
  }

  /** The storage has caught up, so a restore must account for the calls so far. */
  void closeGate() {
    isGated = true;
    exposures.clear();
  }

  void onEmitted(int group, int intent) {
    emittedAfter.putIfAbsent(intent, committedOp(group));
  }

  @Override
  public void observe(Event event) {
    switch (event) {
      // A restored history may have lower ops than a surviving cluster, but has higher views.
      case Event.Learnt(int _, int group, Entry entry) -> {
        committed.merge(group, entry, LATER);
        if (entry.kind() == Entry.Kind.VIEW_START) {
          viewStarts.merge(group, entry, LATER);
        }
      }
      case Event.Stored stored ->
          checkpoints.merge(
              stored.group(),
              stored.checkpoint(),
              maxBy(Comparator.comparingLong(Checkpoint::view).thenComparingLong(Checkpoint::op)));
      case Event.Sent(ObservedCall call) when !isGated ->
          exposures.add(
              new Exposure(
                  call,
                  emittedAfter.getOrDefault(call.intent(), -1L),
                  committedOp(call.id().group())));
      case Event.Acted done -> acted.add(done.call().id());
      default -> {}
    }
  }

  /** Looks at what the storage has of a history that has ended, and returns the calls it lacks. */
  List<ObservedCall> onEnded(ArchivedHistory history, int groups) throws IOException {
    Set<Position> stored = exposures.isEmpty() ? Set.of() : entriesIn(history, groups);
    List<Long> highest = HeldOps.read(history, groups).highest();
    List<ObservedCall> lost =
        exposures.stream().filter(it -> !isStored(it, stored)).map(Exposure::call).toList();
    lost.forEach(call -> unrecorded.add(call.id()));
    telltales =
        exposures.stream()
            .filter(
                it ->
                    it.call.provider().isFenced()
                        && it.afterOp >= highest.get(it.call.id().group()))
            .map(it -> it.call.id())
            .toList();
    hidden = List.of();
    exposures.clear();
    emittedAfter.clear();
    return lost;
  }

  /**
   * Whether the storage lacks entries from before a group's latest view, and has nothing beyond a
   * member's checkpoint. That view's primary cannot tell this from a storage that has lost them.
   */
  boolean endsBeforeAFailOver(ArchivedHistory history) throws IOException {
    HistoryReader reader = new HistoryReader(history);
    for (Map.Entry<Integer, Entry> start : viewStarts.entrySet()) {
      Checkpoint dropped = checkpoints.get(start.getKey());
      if (dropped != null
          && reader.end(start.getKey()).op() <= Math.min(start.getValue().op() - 2, dropped.op())) {
        return true;
      }
    }
    return false;
  }

  /** Neither the operator, the cluster file nor a surviving node knows of these calls. */
  void hide(List<ObservedCall> calls) {
    hidden = calls;
  }

  /** Everything is released, with no word from the operator. The receivers are the last witness. */
  void onUnwittingRelease() {
    if (telltales.stream().anyMatch(acted::contains)) {
      throw new Violation(
          "a receiver that has taken a lost call stops the release", telltales.toString());
    }
    hidden.stream()
        .filter(it -> !it.provider().isFenced())
        .forEach(it -> unprotected.add(it.intent()));
  }

  /** The operator has said that the retries were over, while this order's was still to come. */
  void onEarlyRelease(Order order) {
    order.calls.forEach(call -> unprotected.add(call.number()));
  }

  /** Whether the storage lacks an entry behind this call, so that a restore may not know of it. */
  boolean isUnrecorded(EffectId id) {
    return unrecorded.contains(id);
  }

  /** Whether every witness of this action was destroyed, or the operator's word on it was false. */
  boolean isUnprotected(int intent) {
    return unprotected.contains(intent);
  }

  private long committedOp(int group) {
    Entry last = committed.get(group);
    return last == null ? 0 : last.op();
  }

  /**
   * An inherited effect needs only the entry that let it go. One that was emitted before its
   * history's first commit has another history's op for its bound, and needs that entry at least.
   */
  private static boolean isStored(Exposure exposure, Set<Position> stored) {
    long first =
        exposure.afterOp < 0
            ? exposure.throughOp
            : Math.min(exposure.afterOp + 1, exposure.throughOp);
    return LongStream.rangeClosed(first, exposure.throughOp)
        .allMatch(op -> stored.contains(new Position(exposure.call.id().group(), op)));
  }

  static Set<Position> streamedIn(ArchivedHistory history) throws IOException {
    Set<Position> stored = new HashSet<>();
    for (int stream : history.streamEnds().keySet()) {
      Series<StreamSegment> series = history.stream(stream);
      for (long number = series.last(); number > 0 && series.has(number); number--) {
        for (StreamSegment.Run run : series.get(number).runs()) {
          run.entries().forEach(entry -> stored.add(new Position(run.group(), entry.op())));
        }
      }
    }
    return stored;
  }

  /**
   * Entries beyond a hole cannot be read until a checkpoint has bridged it, and those beyond that
   * checkpoint not until a later segment says that they follow it.
   */
  private static Set<Position> entriesIn(ArchivedHistory history, int groups) throws IOException {
    Set<Position> stored = streamedIn(history);
    for (int group : IntStream.range(0, groups).toArray()) {
      ArchivedCheckpoint latest = history.checkpoints(group).series().latest();
      long hole =
          LongStream.iterate(latest == null ? 1 : latest.op() + 1, op -> op + 1)
              .filter(op -> !stored.contains(new Position(group, op)))
              .findFirst()
              .orElseThrow();
      long joinedOp =
          history.streamEnds().values().stream()
              .flatMap(end -> end.marks().stream())
              .filter(mark -> mark.group() == group)
              .mapToLong(Mark::archivedOp)
              .reduce(latest == null ? 0 : latest.op(), Math::max);
      stored.removeIf(it -> it.group == group && it.op > Math.min(hole, joinedOp));
    }
    return stored;
  }
}
