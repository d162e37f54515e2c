package dev.semel.outbox.effect;

import dev.semel.format.Range;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Gathers ranges of sequences, which may overlap and come in any order. */
public final class RangeList {
  private final List<Range> ranges = new ArrayList<>();

  // The range that is still growing. It starts empty.
  private long first = 1;
  private long last;

  public void add(long sequence) {
    add(sequence, sequence);
  }

  public void add(long from, long through) {
    if (from != last + 1) {
      ranges.add(new Range(first, last));
      first = from;
    }
    last = through;
  }

  /** The sequences from 1 up to {@code through} that were not added, in ascending order. */
  public List<Range> gapsThrough(long through) {
    List<Range> sorted = new ArrayList<>(ranges);
    sorted.add(new Range(first, last));
    sorted.add(new Range(through + 1, through + 1));
    sorted.sort(Comparator.comparingLong(Range::first));
    List<Range> gaps = new ArrayList<>();
    long next = 1;
    for (Range range : sorted) {
      if (range.first() > next) {
        gaps.add(new Range(next, range.first() - 1));
      }
      next = Math.max(next, range.last() + 1);
    }
    return gaps;
  }
}
