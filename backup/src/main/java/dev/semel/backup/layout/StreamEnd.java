package dev.semel.backup.layout;

import dev.semel.backup.store.BadArchive;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A stream's last segment that is no seal, without its entries. The number is 0 if it has none. */
public record StreamEnd(long number, boolean sealed, long wallMillis, List<Mark> marks) {
  public static StreamEnd of(Series<StreamSegment> stream) throws IOException {
    long last = stream.last();
    try {
      return at(stream, last);
    } catch (BadArchive fault) {
      if (stream.last() <= last) {
        throw fault;
      }
      return of(stream); // The stream has grown meanwhile, so its old end may have been pruned.
    }
  }

  private static StreamEnd at(Series<StreamSegment> stream, long last) throws IOException {
    StreamSegment segment = last == 0 ? StreamSegment.EMPTY : stream.get(last);
    boolean sealed = segment.seal();
    if (sealed && --last > 0) {
      segment = stream.get(last);
    }
    return new StreamEnd(last, sealed, segment.wallMillis(), segment.marks());
  }

  /**
   * The same, with the marks of the segment before too. The last may be a stray: a node stored it
   * on storage that had been put back, crashed, and filled the hole while listings lacked it. See
   * journal/bugs/restore/stray-segment-hides-the-end.md.
   */
  static StreamEnd pastAnyStray(Series<StreamSegment> stream) throws IOException {
    StreamEnd end = of(stream);
    StreamSegment before = readBefore(stream, end.number);
    Map<Integer, Mark> marks = new TreeMap<>();
    before.marks().forEach(mark -> marks.put(mark.group(), mark));
    end.marks.forEach(mark -> marks.merge(mark.group(), mark, (other, own) -> own.after(other)));
    return new StreamEnd(
        end.number,
        end.sealed,
        Math.max(end.wallMillis, before.wallMillis()),
        List.copyOf(marks.values()));
  }

  private static StreamSegment readBefore(Series<StreamSegment> stream, long number)
      throws IOException {
    try {
      long before = number <= 1 ? 0 : stream.lastBefore(number);
      return before == 0 ? StreamSegment.EMPTY : stream.get(before);
    } catch (BadArchive prunedOrDamaged) {
      return StreamSegment.EMPTY; // Whoever needs its entries reports it.
    }
  }
}
