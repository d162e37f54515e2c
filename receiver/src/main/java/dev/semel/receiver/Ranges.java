package dev.semel.receiver;

import java.util.Arrays;

/** An immutable set of sequences, held as ascending, disjoint, inclusive ranges. */
public final class Ranges {
  public static final Ranges EMPTY = new Ranges(new long[0]);

  /** First and last of each range in turn. */
  private final long[] bounds;

  private Ranges(long[] bounds) {
    this.bounds = bounds;
  }

  /** The ranges whose first and last sequences are given in turn. */
  public static Ranges of(long... bounds) {
    if (bounds.length % 2 != 0) {
      throw new IllegalArgumentException("a range needs a first and a last sequence");
    }
    long previous = 0;
    for (int i = 0; i < bounds.length; i += 2) {
      if (bounds[i] <= previous || bounds[i + 1] < bounds[i]) {
        throw new IllegalArgumentException(
            "ranges must count from 1, ascend and be disjoint, but [%d,%d] follows %d"
                .formatted(bounds[i], bounds[i + 1], previous));
      }
      previous = bounds[i + 1];
    }
    return new Ranges(bounds.clone());
  }

  public int count() {
    return bounds.length / 2;
  }

  public long first(int range) {
    return bounds[2 * range];
  }

  public long last(int range) {
    return bounds[2 * range + 1];
  }

  public boolean contains(long sequence) {
    if (bounds.length == 0 || sequence > bounds[bounds.length - 1]) {
      return false;
    }
    int index = Arrays.binarySearch(bounds, sequence);
    return index >= 0 || (-index - 1) % 2 == 1;
  }

  /** Every sequence in either set, with ranges that touch joined. */
  public Ranges union(Ranges other) {
    long[] merged = new long[bounds.length + other.bounds.length];
    int length = 0;
    int mine = 0;
    int theirs = 0;
    while (mine < count() || theirs < other.count()) {
      boolean takeMine =
          theirs == other.count() || (mine < count() && first(mine) <= other.first(theirs));
      long first = takeMine ? first(mine) : other.first(theirs);
      long last = takeMine ? last(mine++) : other.last(theirs++);
      if (length > 0 && first - 1 <= merged[length - 1]) {
        merged[length - 1] = Math.max(merged[length - 1], last);
      } else {
        merged[length++] = first;
        merged[length++] = last;
      }
    }
    return new Ranges(Arrays.copyOf(merged, length));
  }

  /** The sequences that are in this set and not in the other. */
  Ranges minus(Ranges other) {
    long[] left = new long[bounds.length + other.bounds.length];
    int length = 0;
    int theirs = 0;
    for (int mine = 0; mine < count(); mine++) {
      long doneThrough = first(mine) - 1;
      while (doneThrough < last(mine)) {
        while (theirs < other.count() && other.last(theirs) <= doneThrough) {
          theirs++;
        }
        boolean overlaps = theirs < other.count() && other.first(theirs) <= last(mine);
        long keptThrough = overlaps ? other.first(theirs) - 1 : last(mine);
        if (keptThrough > doneThrough) {
          left[length++] = doneThrough + 1;
          left[length++] = keptThrough;
        }
        doneThrough = overlaps ? other.last(theirs) : last(mine);
      }
    }
    return new Ranges(Arrays.copyOf(left, length));
  }

  /** The number of sequences. */
  long size() {
    long size = 0;
    for (int i = 0; i < count(); i++) {
      size += last(i) - first(i) + 1;
    }
    return size;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Ranges that && Arrays.equals(bounds, that.bounds);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bounds);
  }

  @Override
  public String toString() {
    return Arrays.toString(bounds);
  }
}
