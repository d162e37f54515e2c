package dev.semel.format.destination;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.format.Range;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** A set of sequences, held as ranges that do not touch. */
public final class SequenceSet {
  private final TreeMap<Long, Range> byFirst = new TreeMap<>();

  /** The parts of ascending ranges that are in this set. */
  public List<Range> within(List<Range> ranges) {
    List<Range> parts = new ArrayList<>();
    for (Range range : ranges) {
      for (Range held : overlapping(range)) {
        parts.add(
            new Range(Math.max(held.first(), range.first()), Math.min(held.last(), range.last())));
      }
    }
    return parts;
  }

  /** The parts of ascending ranges that are not in this set. */
  public List<Range> outside(List<Range> ranges) {
    if (byFirst.isEmpty()) {
      return ranges;
    }
    SequenceSet rest = new SequenceSet();
    ranges.forEach(rest::add);
    within(ranges).forEach(rest::remove);
    return rest.ranges();
  }

  public boolean isEmpty() {
    return byFirst.isEmpty();
  }

  public boolean contains(long sequence) {
    Map.Entry<Long, Range> below = byFirst.floorEntry(sequence);
    return below != null && sequence <= below.getValue().last();
  }

  /** In ascending order. */
  public List<Range> ranges() {
    return List.copyOf(byFirst.values());
  }

  public void add(Range range) {
    long first = range.first();
    long last = range.last();
    for (Range held : overlapping(new Range(first - 1, last + 1))) {
      byFirst.remove(held.first());
      first = Math.min(first, held.first());
      last = Math.max(last, held.last());
    }
    put(first, last);
  }

  public void remove(Range range) {
    for (Range held : overlapping(range)) {
      byFirst.remove(held.first());
      put(held.first(), range.first() - 1);
      put(range.last() + 1, held.last());
    }
  }

  void writeTo(ByteWriter out) {
    out.list(List.copyOf(byFirst.values()), SequenceSet::writeRange);
  }

  void addFrom(ByteReader in) {
    in.list(SequenceSet::readRange).forEach(this::add);
  }

  public static void writeRange(Range range, ByteWriter out) {
    out.varint(range.first()).varint(range.last() - range.first());
  }

  public static Range readRange(ByteReader in) {
    long first = in.varint();
    return new Range(first, first + in.varint());
  }

  private void put(long first, long last) {
    if (first <= last) {
      byFirst.put(first, new Range(first, last));
    }
  }

  private List<Range> overlapping(Range range) {
    long from = Objects.requireNonNullElse(byFirst.floorKey(range.first()), range.first());
    return byFirst.subMap(from, true, range.last(), true).values().stream()
        .filter(held -> held.last() >= range.first())
        .toList();
  }
}
