package dev.semel.engine.outbox;

import dev.semel.engine.log.Origin;
import dev.semel.engine.port.Range;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Every effect of one lane that has a row at the tip: in memory, spilled or on the shelf. */
final class Backlog {
  private final EffectTable inMemory = new EffectTable();
  private final Multiset origins;

  // The group times of the origins in memory, by whether the effect has a handler.
  private final Multiset secondsWithout = new Multiset();
  private final Multiset secondsWithHandler = new Multiset();
  private final Spill spill;
  private final Shelf shelf;

  Backlog(Multiset origins, Spill spill, Shelf shelf) {
    this.shelf = shelf;
    this.origins = origins;
    this.spill = spill;
  }

  Spill spill() {
    return spill;
  }

  Shelf shelf() {
    return shelf;
  }

  boolean mayHaveStoredOrigin(long origin) {
    return spill.mayHoldOrigin(origin) || shelf.mayHoldOrigin(origin);
  }

  OpenEffect require(long sequence) {
    return Objects.requireNonNull(inMemory.get(sequence), "the store lacks an open effect");
  }

  @Nullable OpenEffect get(long sequence) {
    return inMemory.get(sequence);
  }

  Stream<OpenEffect> inMemory() {
    return inMemory.sequences().longStream().mapToObj(this::require);
  }

  void add(OpenEffect effect) {
    inMemory.add(effect);
    long origin = effect.row.origin();
    origins.add(origin);
    (effect.row.intent().hasHandler() ? secondsWithHandler : secondsWithout)
        .add(Origin.seconds(origin));
  }

  /** Returns whether it was the last of its origin in memory. */
  boolean remove(OpenEffect effect) {
    inMemory.remove(effect);
    long origin = effect.row.origin();
    (effect.row.intent().hasHandler() ? secondsWithHandler : secondsWithout)
        .remove(Origin.seconds(origin));
    return origins.remove(origin);
  }

  void evict(OpenEffect effect) {
    remove(effect);
    spill.add(effect);
  }

  long oldestSeconds() {
    return Math.min(oldestWithHandlerSeconds(), secondsWithout.least());
  }

  /** Any effect on the shelf counts as having a handler. */
  long oldestWithHandlerSeconds() {
    return Math.min(secondsWithHandler.least(), shelf.oldestSeconds());
  }

  /** The sequences through {@code issued} that are sure to have an acknowledgement at the tip. */
  List<Range> closedRanges(long issued, boolean anyAnswered) {
    LongArrayList unanswered = inMemory.sequences();
    if (anyAnswered) {
      unanswered.removeIf((long sequence) -> require(sequence).isAnswered());
    }
    shelf.forEach(unanswered::add);
    Arrays.sort(unanswered.elements(), 0, unanswered.size());
    List<Range> open = new ArrayList<>(spill.ranges());
    unanswered.forEach(sequence -> open.add(new Range(sequence, sequence)));
    open.sort(Comparator.comparingLong(Range::first));
    open.add(new Range(issued + 1, issued + 1));

    List<Range> closed = new ArrayList<>();
    long next = 1;
    for (Range range : open) {
      if (range.first() > next) {
        closed.add(new Range(next, range.first() - 1));
      }
      next = range.last() + 1;
    }
    return closed;
  }
}
