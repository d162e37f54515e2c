package dev.semel.outbox.schedule;

import dev.semel.format.CommandId;
import dev.semel.outbox.effect.OpenEffect;
import dev.semel.outbox.effect.RangeList;
import java.util.Iterator;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/**
 * The sequences of effects that have left memory, ordered by the second in which they are due. Each
 * second is a compressed bitmap, so an effect costs two bytes at most, and usually a bit.
 */
public final class SpilledEffects {
  private static final class Page {
    final Roaring64NavigableMap sequences = new Roaring64NavigableMap();

    // The group time of the oldest command that ever had an effect here, and of the oldest whose
    // effect had a handler.
    long oldestSeconds = Long.MAX_VALUE;
    long oldestWithHandlerSeconds = Long.MAX_VALUE;
  }

  /** No page is empty. */
  private final TreeMap<Long, Page> pagesByDueSecond = new TreeMap<>();

  private final long originNanos;
  private long lastCommandId;

  SpilledEffects(long nowNanos) {
    this.originNanos = nowNanos;
  }

  public boolean isEmpty() {
    return pagesByDueSecond.isEmpty();
  }

  /** The effect is due from the start of the second that holds {@code dueNanos}. */
  void add(OpenEffect effect, long dueNanos) {
    Page page = pagesByDueSecond.computeIfAbsent(second(dueNanos), _ -> new Page());
    page.sequences.addLong(effect.sequence);
    long seconds = CommandId.seconds(effect.row().commandId());
    page.oldestSeconds = Math.min(page.oldestSeconds, seconds);
    if (effect.row().intent().hasHandler()) {
      page.oldestWithHandlerSeconds = Math.min(page.oldestWithHandlerSeconds, seconds);
    }
    lastCommandId = Math.max(lastCommandId, effect.row().commandId());
  }

  public boolean contains(long sequence) {
    return pagesByDueSecond.values().stream().anyMatch(page -> page.sequences.contains(sequence));
  }

  public void remove(long sequence) {
    for (Iterator<Page> pages = pagesByDueSecond.values().iterator(); pages.hasNext(); ) {
      Roaring64NavigableMap sequences = pages.next().sequences;
      if (sequences.contains(sequence)) {
        sequences.removeLong(sequence);
        if (sequences.isEmpty()) {
          pages.remove();
        }
        return;
      }
    }
  }

  public boolean anyDue(long nowNanos) {
    return !isEmpty() && pagesByDueSecond.firstKey() <= second(nowNanos);
  }

  /** Whether some have been due for two seconds, which is longer than loading them should take. */
  boolean anyOverdue(long nowNanos) {
    return !isEmpty() && pagesByDueSecond.firstKey() <= second(nowNanos) - 2;
  }

  /** The first {@code limit} sequences that are due, in the order in which they came due. */
  public long[] due(int limit, long nowNanos) {
    return pagesByDueSecond.headMap(second(nowNanos), true).values().stream()
        .flatMapToLong(page -> page.sequences.stream())
        .limit(limit)
        .toArray();
  }

  /** The first {@code limit} sequences above {@code sequence}, in ascending order. */
  public long[] above(long sequence, int limit) {
    Roaring64NavigableMap all = all();
    return LongStream.range(all.rankLong(Math.max(0, sequence)), all.getLongCardinality())
        .limit(limit)
        .map(all::select)
        .toArray();
  }

  /** The sequence that is this far through them, from 0 to 1. There must be one. */
  public long at(double fraction) {
    Roaring64NavigableMap all = all();
    return all.select(Math.round(fraction * (all.getLongCardinality() - 1)));
  }

  private Roaring64NavigableMap all() {
    Roaring64NavigableMap all = new Roaring64NavigableMap();
    pagesByDueSecond.values().forEach(page -> all.or(page.sequences));
    return all;
  }

  boolean mayHoldCommand(long commandId) {
    return !isEmpty() && commandId <= lastCommandId;
  }

  /** A lower bound on the group time of these effects' commands. */
  long oldestSeconds() {
    return least(page -> page.oldestSeconds);
  }

  /** The same, for the effects that have handlers. */
  long oldestWithHandlerSeconds() {
    return least(page -> page.oldestWithHandlerSeconds);
  }

  /** Adds these sequences. A page that is mostly full is added as one range, with its gaps. */
  void addTo(RangeList open) {
    for (Page page : pagesByDueSecond.values()) {
      Roaring64NavigableMap sequences = page.sequences;
      if (2 * sequences.getLongCardinality() > sequences.last() - sequences.first()) {
        open.add(sequences.first(), sequences.last());
      } else {
        sequences.forEach(open::add);
      }
    }
  }

  private long least(ToLongFunction<Page> value) {
    return isEmpty()
        ? Long.MAX_VALUE
        : pagesByDueSecond.values().stream().mapToLong(value).min().orElseThrow();
  }

  private long second(long nanos) {
    return TimeUnit.NANOSECONDS.toSeconds(nanos - originNanos);
  }
}
