package dev.semel.backup.layout;

import java.io.IOException;
import java.util.List;

/** A stream's last segment that is no seal, without its entries. The number is 0 if it has none. */
public record StreamEnd(long number, boolean sealed, long wallMillis, List<Mark> marks) {
  public static StreamEnd of(Series<StreamSegment> stream) throws IOException {
    long last = stream.last();
    StreamSegment segment = last == 0 ? StreamSegment.EMPTY : stream.get(last);
    boolean sealed = segment.seal();
    if (sealed && --last > 0) {
      segment = stream.get(last);
    }
    return new StreamEnd(last, sealed, segment.wallMillis(), segment.marks());
  }
}
