package dev.semel.host.wire;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.host.port.Network;
import dev.semel.rows.Row;
import dev.semel.vsr.log.Checkpoint;
import java.util.List;

/**
 * A snapshot is pulled a chunk at a time, so the receiver sets the pace and repeats what is lost.
 */
public sealed interface SnapshotMessage {
  /**
   * Asks for a chunk. Index 0 opens the transfer, which the receiver names at random.
   *
   * @param urgent the group cannot commit without the receiver
   */
  record GetChunk(long transfer, int index, boolean urgent) implements SnapshotMessage {}

  /** The source will not, or can no longer, serve this transfer. */
  record Refused(long transfer) implements SnapshotMessage {}

  /** Some of the rows as of {@code checkpoint}. A chunk with none ends the transfer. */
  record Chunk(long transfer, int index, Checkpoint checkpoint, int rowBytes, byte[] packed)
      implements SnapshotMessage {
    private static final int ZSTD_LEVEL = 1;

    public static Chunk of(long transfer, int index, Checkpoint checkpoint, List<Row> rows) {
      if (rows.isEmpty()) {
        return new Chunk(transfer, index, checkpoint, 0, new byte[0]);
      }
      ByteWriter out = new ByteWriter();
      out.list(rows, (row, item) -> item.bytes(row.key()).bytes(row.value()).varint(row.bucket()));
      return new Chunk(
          transfer, index, checkpoint, out.size(), Zstd.compress(out.toArray(), ZSTD_LEVEL));
    }

    public boolean isLast() {
      return rowBytes == 0;
    }

    public List<Row> rows() {
      if (isLast()) {
        return List.of();
      }
      if (rowBytes > Network.MAX_FRAME_BYTES) {
        throw new ByteReader.Malformed("a snapshot chunk is too large");
      }
      try {
        return new ByteReader(Zstd.decompress(packed, rowBytes))
            .list(item -> new Row(item.bytes(), item.bytes(), item.varint()));
      } catch (ZstdException e) {
        throw new ByteReader.Malformed("a snapshot chunk does not unpack: " + e.getMessage());
      }
    }
  }

  default void writeTo(ByteWriter out) {
    switch (this) {
      case GetChunk m -> out.int8(0).int64(m.transfer()).varint(m.index()).bool(m.urgent());
      case Refused m -> out.int8(1).int64(m.transfer());
      case Chunk m -> {
        m.checkpoint().writeTo(out.int8(2).int64(m.transfer()).varint(m.index()));
        out.varint(m.rowBytes()).bytes(m.packed());
      }
    }
  }

  static SnapshotMessage readFrom(ByteReader in) {
    int tag = in.int8();
    return switch (tag) {
      case 0 -> new GetChunk(in.int64(), in.varint32(), in.bool());
      case 1 -> new Refused(in.int64());
      case 2 ->
          new Chunk(in.int64(), in.varint32(), Checkpoint.readFrom(in), in.varint32(), in.bytes());
      default -> throw new ByteReader.Malformed("unknown snapshot message " + tag);
    };
  }
}
