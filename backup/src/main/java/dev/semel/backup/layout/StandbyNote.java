package dev.semel.backup.layout;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import java.util.List;

/**
 * How far one node of a standby has come. No restored state depends on it.
 *
 * @param currentMillis the node has all that was archived by this wall time; or 0
 */
public record StandbyNote(long currentMillis, List<Position> groups) {
  /**
   * One group's durable state.
   *
   * @param heardOps for each group, the furthest op of it that this one has heard of
   * @param metadata the group's metadata row
   */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  public record Position(int group, long op, long hash, List<Long> heardOps, byte[] metadata) {
    private void writeTo(ByteWriter out) {
      out.varint(group).varint(op).int64(hash);
      out.list(heardOps, (heard, item) -> item.varint(heard)).bytes(metadata);
    }

    private static Position readFrom(ByteReader in) {
      return new Position(
          in.varint32(), in.varint(), in.int64(), in.list(ByteReader::varint), in.bytes());
    }
  }

  /** A node that has never been current lags by the whole time since 1970. */
  public long lagMillisAt(long wallMillis) {
    return Math.max(0, wallMillis - currentMillis);
  }

  byte[] encode() {
    return new ByteWriter().varint(currentMillis).list(groups, Position::writeTo).toArray();
  }

  static StandbyNote readFrom(ByteReader in) {
    return new StandbyNote(in.varint(), in.list(Position::readFrom));
  }
}
