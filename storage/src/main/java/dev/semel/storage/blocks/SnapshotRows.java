package dev.semel.storage.blocks;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import dev.semel.base.ByteReader;
import dev.semel.rows.Change;
import dev.semel.rows.Row;
import dev.semel.storage.blockfile.BlockFile;
import dev.semel.storage.blockfile.Frame;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Reads the permanent rows in a snapshot's chunks. */
public final class SnapshotRows {
  /** More than a chunk and the largest row together. */
  private static final int MOST_ROW_BYTES = 32 << 20;

  private SnapshotRows() {}

  /** Gives a chunk's rows without installing it, and passes over its files. */
  public static void forEach(byte[] chunk, Consumer<Change> action) {
    for (ByteReader in = new ByteReader(chunk); in.hasMore(); ) {
      switch (in.oneOf(SnapshotItem.values())) {
        case KEPT_FILE, END -> in.varint();
        case FILE -> {
          var _ = BlockFile.readFrom(in);
          in.varint();
        }
        case FRAME -> in.skip(Frame.at(chunk, in.position()).length());
        case END_OF_FILE -> {}
        case ROWS -> unpack(in.varint32(), in.bytes()).forEach(action);
        case DELETED_ROWS -> deleted(in).forEach(action);
      }
    }
  }

  static List<Change> deleted(ByteReader in) {
    return in.list(item -> new Change(item.bytes(), null, Row.PERMANENT));
  }

  static List<Change> unpack(int plainBytes, byte[] packed) {
    if (plainBytes > MOST_ROW_BYTES) {
      throw new ByteReader.Malformed("a snapshot has too many rows in one chunk");
    }
    List<Change> rows = new ArrayList<>();
    try {
      for (ByteReader in = new ByteReader(Zstd.decompress(packed, plainBytes)); in.hasMore(); ) {
        rows.add(new Change(in.bytes(), in.bytes(), Row.PERMANENT));
      }
    } catch (ZstdException e) {
      throw new ByteReader.Malformed("a snapshot's rows do not decompress: " + e.getMessage());
    }
    return rows;
  }
}
