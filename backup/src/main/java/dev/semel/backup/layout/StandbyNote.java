package dev.semel.backup.layout;

import dev.semel.backup.layout.ArchivedCheckpoint.Part;
import dev.semel.backup.store.BadArchive;
import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far one node of a standby has come. No restored state depends on it.
 *
 * @param currentMillis the node has all that was archived by this wall time; or 0
 */
public record StandbyNote(long currentMillis, List<Position> groups, List<Checked> checked) {
  /** A checkpoint of which the node has read every part from the archive, and found it sound. */
  public record Checked(int group, long number, long op) {
    /** None if the checkpoint has expired, or is no longer the one that was read. */
    public List<Part> partsOn(CheckpointShelf shelf) throws IOException {
      try {
        ArchivedCheckpoint found = shelf.series().get(number);
        return found.number() == number && found.op() == op ? found.parts() : List.of();
      } catch (BadArchive gone) {
        return List.of();
      }
    }

    private void writeTo(ByteWriter out) {
      out.varint(group).varint(number).varint(op);
    }

    private static Checked readFrom(ByteReader in) {
      return new Checked(in.varint32(), in.varint(), in.varint());
    }
  }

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

  public @Nullable Checked checkedOf(int group) {
    return checked.stream().filter(it -> it.group() == group).findFirst().orElse(null);
  }

  /** A node that has never been current lags by the whole time since 1970. */
  public long lagMillisAt(long wallMillis) {
    return Math.max(0, wallMillis - currentMillis);
  }

  byte[] encode() {
    return new ByteWriter()
        .varint(currentMillis)
        .list(groups, Position::writeTo)
        .list(checked, Checked::writeTo)
        .toArray();
  }

  static StandbyNote readFrom(ByteReader in) {
    return new StandbyNote(in.varint(), in.list(Position::readFrom), in.list(Checked::readFrom));
  }
}
