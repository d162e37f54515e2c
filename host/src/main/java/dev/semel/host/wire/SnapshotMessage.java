package dev.semel.host.wire;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.vsr.log.Checkpoint;

/**
 * A snapshot is pulled in chunks, so the receiver sets the pace and asks again for what is lost.
 */
public sealed interface SnapshotMessage {
  /**
   * Acknowledges the chunks before an index, and asks for the next. Index 0 opens the transfer,
   * which the receiver names at random.
   *
   * @param window how many chunks from that index on may be on their way
   * @param urgent the group cannot commit without the receiver
   * @param filesOnly for the group's sealed files alone, which any node that has them may give
   * @param inventory what the receiver has of the group already; empty unless the index is 0
   */
  record GetChunk(
      long transfer, int index, int window, boolean urgent, boolean filesOnly, byte[] inventory)
      implements SnapshotMessage {}

  /** The source will not, or can no longer, serve this transfer. */
  record Refused(long transfer) implements SnapshotMessage {}

  /**
   * A part of the group as of {@code checkpoint}, which only a store can read.
   *
   * @param opening drawn at random by the source for a snapshot that follows the group's writes,
   *     whose checkpoint therefore rises from chunk to chunk; otherwise 0
   */
  record Chunk(long transfer, int index, Checkpoint checkpoint, byte[] bytes, long opening)
      implements SnapshotMessage {
    public Chunk(long transfer, int index, Checkpoint checkpoint, byte[] bytes) {
      this(transfer, index, checkpoint, bytes, 0);
    }

    /** False if the source forgot the transfer between the two, and began it again. */
    public boolean continues(Chunk earlier) {
      return opening == earlier.opening && (opening != 0 || checkpoint.equals(earlier.checkpoint));
    }

    /** An empty chunk ends the transfer. */
    public boolean isLast() {
      return bytes.length == 0;
    }
  }

  default void writeTo(ByteWriter out) {
    switch (this) {
      case GetChunk m ->
          out.int8(0)
              .int64(m.transfer())
              .varint(m.index())
              .varint(m.window())
              .bool(m.urgent())
              .bool(m.filesOnly())
              .bytes(m.inventory());
      case Refused m -> out.int8(1).int64(m.transfer());
      case Chunk m -> {
        out.int8(2).int64(m.transfer()).varint(m.index());
        m.checkpoint().writeTo(out);
        out.bytes(m.bytes()).int64(m.opening());
      }
    }
  }

  static SnapshotMessage readFrom(ByteReader in) {
    int tag = in.int8();
    return switch (tag) {
      case 0 ->
          new GetChunk(in.int64(), in.varint32(), in.varint32(), in.bool(), in.bool(), in.bytes());
      case 1 -> new Refused(in.int64());
      case 2 ->
          new Chunk(in.int64(), in.varint32(), Checkpoint.readFrom(in), in.bytes(), in.int64());
      default -> throw new ByteReader.Malformed("unknown snapshot message " + tag);
    };
  }
}
