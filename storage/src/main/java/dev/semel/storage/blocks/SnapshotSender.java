package dev.semel.storage.blocks;

import com.github.luben.zstd.Zstd;
import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.rows.Change;
import dev.semel.storage.OrderedStore;
import dev.semel.storage.StateStore;
import dev.semel.storage.blockfile.BlockFile;
import dev.semel.storage.blockfile.BlockFolder;
import dev.semel.storage.blockfile.Frame;
import dev.semel.storage.blockfile.FrameCursor;
import dev.semel.vsr.log.Checkpoint;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Turns a group into {@link SnapshotItem}s, leaving out the blocks that the receiver has. */
final class SnapshotSender implements StateStore.Snapshot {
  private static final int ZSTD_LEVEL = 1;

  private final BlockFolder folder;
  private final GroupState state;

  /** Null if only sealed files are sent. */
  private final OrderedStore.@Nullable Cursor rows;

  private final ArrayDeque<BlockFile> unsent;

  /** The IDs of the receiver's sealed files, by their contents. */
  private final Map<BlockFile, Long> sealed = new HashMap<>();

  /** The receiver's open file of each bucket, until it has been tried. */
  private final Map<Long, BlockFile> open = new HashMap<>();

  /** The file that is being sent. */
  private @Nullable FrameCursor frames;

  /** The hot rows, once the ordered store's have all been read. They replace some of those. */
  private @Nullable Iterator<Change> hotRows;

  private boolean ended;
  private boolean closed;

  /**
   * Nothing may change the group during this call.
   *
   * @param firstRow the key at which the permanent rows begin, or null to send only sealed files
   */
  SnapshotSender(
      BlockFolder folder,
      PermanentRows permanent,
      GroupState state,
      byte[] inventory,
      byte @Nullable [] firstRow) {
    boolean filesOnly = firstRow == null;
    this.folder = folder;
    this.state = state;
    List<BlockFile> theirs = new ByteReader(inventory).list(BlockFile::readFrom);
    for (BlockFile file : theirs) {
      if (file.isSealed()) {
        sealed.put(file.withId(0), file.id());
      } else {
        open.put(file.bucket(), file);
      }
    }
    unsent = new ArrayDeque<>(state.files());
    unsent.removeIf(file -> filesOnly && !file.isSealed());
    rows = firstRow == null ? null : permanent.openCursor(state.generation(), firstRow);
    folder.hold(state.files());
    folder.hold(state.hot().all());
  }

  @Override
  public Checkpoint checkpoint() {
    return state.checkpoint();
  }

  @Override
  public byte[] next(int maxBytes) {
    return read(maxBytes, _ -> true);
  }

  @Override
  public StateStore.@Nullable Chunk nextChunk(int maxBytes) {
    if (frames == null && !unsent.isEmpty() && unsent.element().isSealed()) {
      BlockFile file = unsent.remove();
      ByteWriter identity = new ByteWriter();
      file.withId(0).writeTo(identity);
      return new StateStore.Chunk(identity.toArray(), () -> readWhole(file));
    }
    byte[] bytes = read(maxBytes, file -> !file.isSealed());
    return bytes.length == 0 ? null : new StateStore.Chunk(null, () -> bytes);
  }

  private byte[] readWhole(BlockFile file) {
    ByteWriter out = new ByteWriter(file.length() / 8 * 9);
    file.writeTo(tag(SnapshotItem.FILE, out));
    out.varint(0);
    for (FrameCursor cursor = new FrameCursor(folder, file); cursor.hasNext(); ) {
      addFrame(cursor.next(), out);
    }
    return tag(SnapshotItem.END_OF_FILE, out).toArray();
  }

  private static void addFrame(Frame frame, ByteWriter out) {
    tag(SnapshotItem.FRAME, out).raw(frame.array(), frame.start(), frame.length());
  }

  /** The chunk ends early, before a file that it may not begin. */
  private byte[] read(int maxBytes, Predicate<BlockFile> mayBegin) {
    if (closed) {
      throw new IllegalStateException("the snapshot is closed");
    }
    ByteWriter out = new ByteWriter(unsent.isEmpty() && frames == null ? 0 : maxBytes * 9 / 8);
    while (out.size() < maxBytes && (frames != null || !unsent.isEmpty())) {
      if (frames == null) {
        if (!mayBegin.test(unsent.element())) {
          return out.toArray();
        }
        beginFile(unsent.remove(), out);
      } else if (frames.hasNext()) {
        addFrame(frames.next(), out);
      } else {
        tag(SnapshotItem.END_OF_FILE, out);
        frames = null;
      }
    }
    if (out.size() < maxBytes && !ended && rows != null) {
      addRows(rows, maxBytes - out.size(), out);
    }
    return out.toArray();
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      if (rows != null) {
        rows.close();
      }
      folder.release(state.files());
      folder.release(state.hot().all());
    }
  }

  private void beginFile(BlockFile file, ByteWriter out) {
    Long kept = sealed.remove(file.withId(0));
    if (kept != null) {
      tag(SnapshotItem.KEPT_FILE, out).varint(kept);
      return;
    }
    // The receiver's open file is most likely the start of the first file that it lacks.
    BlockFile start = open.remove(file.bucket());
    FrameCursor rest = start == null ? null : after(start, file);
    file.writeTo(tag(SnapshotItem.FILE, out));
    out.varint(start == null || rest == null ? 0 : start.id() + 1);
    frames = rest == null ? new FrameCursor(folder, file) : rest;
  }

  /** The frames of a file that follow those of {@code start}; null if it starts otherwise. */
  private @Nullable FrameCursor after(BlockFile start, BlockFile file) {
    FrameCursor cursor = new FrameCursor(folder, file);
    while (cursor.hasNext() && cursor.offset() < start.length()) {
      cursor.next();
    }
    return cursor.offset() == start.length() && cursor.digest() == start.digest() ? cursor : null;
  }

  private void addRows(OrderedStore.Cursor rows, int plainBytes, ByteWriter out) {
    ByteWriter plain = new ByteWriter();
    while (plain.size() < plainBytes && !ended) {
      if (hotRows == null && rows.next()) {
        plain.bytes(PermanentRows.rowKey(rows)).bytes(rows.value());
      } else if (hotRows == null) {
        hotRows = state.hot().rows(folder).iterator();
      } else if (hotRows.hasNext()) {
        Change row = hotRows.next();
        plain.bytes(row.key()).bytes(Objects.requireNonNull(row.value()));
      } else {
        ended = true;
      }
    }
    packRows(plain, out);
    if (ended) {
      tag(SnapshotItem.END, out).varint(state.watermarkSeconds());
    }
  }

  /** Writes at least one item, so that the chunk is not taken for the last. */
  static void writeRows(List<Change> rows, ByteWriter out) {
    ByteWriter plain = new ByteWriter();
    List<byte[]> deleted = new ArrayList<>();
    for (Change row : rows) {
      byte[] value = row.value();
      if (value == null) {
        deleted.add(row.key());
      } else {
        plain.bytes(row.key()).bytes(value);
      }
    }
    packRows(plain, out);
    if (!deleted.isEmpty()) {
      tag(SnapshotItem.DELETED_ROWS, out).list(deleted, (key, item) -> item.bytes(key));
    }
  }

  private static void packRows(ByteWriter plain, ByteWriter out) {
    tag(SnapshotItem.ROWS, out).varint(plain.size());
    out.bytes(Zstd.compress(plain.toArray(), ZSTD_LEVEL));
  }

  private static ByteWriter tag(SnapshotItem item, ByteWriter out) {
    return out.int8(item.ordinal());
  }
}
