package dev.semel.backup.layout;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.vsr.log.Entry;
import java.util.List;

/**
 * One object of a node's stream.
 *
 * @param seal whether it ends the stream for good. A seal holds nothing else.
 * @param marks one for every group that the stream has ever carried
 */
public record StreamSegment(boolean seal, long wallMillis, List<Mark> marks, List<Run> runs) {
  static final StreamSegment EMPTY = new StreamSegment(false, 0, List.of(), List.of());
  static final StreamSegment SEAL = new StreamSegment(true, 0, List.of(), List.of());

  /** Consecutive entries of one group, at least one. Runs may overlap, in and between streams. */
  public record Run(int group, List<Entry> entries) {}

  byte[] encode(ByteWriter out) {
    return out.bool(seal)
        .varint(wallMillis)
        .list(marks, Mark::writeTo)
        .list(runs, (run, item) -> item.varint(run.group()).list(run.entries(), Entry::writeTo))
        .toArray();
  }

  static StreamSegment readFrom(ByteReader in) {
    return new StreamSegment(
        in.bool(),
        in.varint(),
        in.list(Mark::readFrom),
        in.list(item -> new Run(item.varint32(), item.list(Entry::readFrom))));
  }
}
