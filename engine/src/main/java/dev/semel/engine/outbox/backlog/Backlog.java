package dev.semel.engine.outbox.backlog;

import dev.semel.engine.entry.CommandId;
import dev.semel.engine.outbox.effect.Multiset;
import dev.semel.engine.outbox.effect.OpenEffect;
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
public final class Backlog {
  private final EffectTable inMemory = new EffectTable();
  private final Multiset origins;

  // The group times of the origins in memory, by whether the effect has a handler.
  private final Multiset secondsWithout = new Multiset();
  private final Multiset secondsWithHandler = new Multiset();
  private final OnDiskRanges onDisk;
  private final OnDiskRetries onDiskRetries;

  public Backlog(Multiset origins, OnDiskRanges onDisk, OnDiskRetries onDiskRetries) {
    this.onDiskRetries = onDiskRetries;
    this.origins = origins;
    this.onDisk = onDisk;
  }

  public OnDiskRanges onDisk() {
    return onDisk;
  }

  public OnDiskRetries onDiskRetries() {
    return onDiskRetries;
  }

  public boolean mayHaveStoredOrigin(long origin) {
    return onDisk.mayHoldOrigin(origin) || onDiskRetries.mayHoldOrigin(origin);
  }

  OpenEffect require(long sequence) {
    return Objects.requireNonNull(inMemory.get(sequence), "the store lacks an open effect");
  }

  public @Nullable OpenEffect get(long sequence) {
    return inMemory.get(sequence);
  }

  public Stream<OpenEffect> inMemory() {
    return inMemory.sequences().longStream().mapToObj(this::require);
  }

  public void add(OpenEffect effect) {
    inMemory.add(effect);
    long origin = effect.row.origin();
    origins.add(origin);
    (effect.row.intent().hasHandler() ? secondsWithHandler : secondsWithout)
        .add(CommandId.seconds(origin));
  }

  /** Returns whether it was the last of its origin in memory. */
  public boolean remove(OpenEffect effect) {
    inMemory.remove(effect);
    long origin = effect.row.origin();
    (effect.row.intent().hasHandler() ? secondsWithHandler : secondsWithout)
        .remove(CommandId.seconds(origin));
    return origins.remove(origin);
  }

  public void evict(OpenEffect effect) {
    remove(effect);
    onDisk.add(effect);
  }

  public long oldestSeconds() {
    return Math.min(oldestWithHandlerSeconds(), secondsWithout.least());
  }

  /** Any effect on the shelf counts as having a handler. */
  public long oldestWithHandlerSeconds() {
    return Math.min(secondsWithHandler.least(), onDiskRetries.oldestSeconds());
  }

  /** The sequences through {@code issued} that are sure to have an acknowledgement at the tip. */
  public List<Range> closedRanges(long issued, boolean anyAnswered) {
    LongArrayList unanswered = inMemory.sequences();
    if (anyAnswered) {
      unanswered.removeIf((long sequence) -> require(sequence).isAnswered());
    }
    onDiskRetries.forEach(unanswered::add);
    Arrays.sort(unanswered.elements(), 0, unanswered.size());
    List<Range> open = new ArrayList<>(onDisk.ranges());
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
