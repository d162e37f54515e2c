package dev.semel.storage.hot;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.rows.Change;
import dev.semel.rows.Row;
import dev.semel.storage.blockfile.BlockFile;
import dev.semel.storage.blockfile.BlockFolder;
import dev.semel.storage.blockfile.FileBytes;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Where a group's hot rows are at one checkpoint. */
public record HotFiles(@Nullable BlockFile rowLog, @Nullable TransientRow transientRow) {
  public static final HotFiles NONE = new HotFiles(null, null);

  /** A record of an earlier release ends before these, or before the transient row's sources. */
  public static HotFiles readFrom(ByteReader in) {
    if (!in.hasMore()) {
      return NONE;
    }
    BlockFile rowLog = in.bool() ? BlockFile.readFrom(in) : null;
    BlockFile file = in.bool() ? BlockFile.readFrom(in) : null;
    List<BlockFile> sources = in.hasMore() ? in.list(BlockFile::readFrom) : List.of();
    return new HotFiles(rowLog, file == null ? null : new TransientRow(file, sources));
  }

  public void writeTo(ByteWriter out) {
    write(rowLog, out);
    write(transientRow == null ? null : transientRow.file(), out);
    if (!sources().isEmpty()) {
      out.list(sources(), BlockFile::writeTo);
    }
  }

  /** The files that hold nothing else. */
  public List<BlockFile> own() {
    return Stream.of(rowLog, transientRow == null ? null : transientRow.file())
        .filter(Objects::nonNull)
        .toList();
  }

  /** Files of blocks that the transient row needs. It has a hold of its own on each. */
  public List<BlockFile> sources() {
    return transientRow == null ? List.of() : transientRow.sources();
  }

  public List<BlockFile> all() {
    return Stream.concat(own().stream(), sources().stream()).toList();
  }

  /**
   * Reads and checks both files, which the caller holds. Their rows replace the ordered store's.
   */
  public Stream<Change> rows(BlockFolder folder) {
    List<Change> logged = List.of();
    if (rowLog != null) {
      RowBytes bytes = RowLog.read(rowLog, folder);
      logged =
          RowLog.of(rowLog, bytes, new RowLogIndex(0, RowLogIndex.WHOLE_TAGS)).live(bytes).sorted();
    }
    return Stream.concat(
        Stream.ofNullable(transientValue(folder))
            .map(value -> new Change(Row.transientKey(), value, Row.PERMANENT)),
        logged.stream());
  }

  public void verify(FileBytes files) {
    var _ = transientValue(files);
    if (rowLog != null) {
      RowLog.read(rowLog, files);
    }
  }

  byte @Nullable [] transientValue(FileBytes files) {
    return transientRow == null ? null : transientRow.read(files);
  }

  private static void write(@Nullable BlockFile file, ByteWriter out) {
    out.bool(file != null);
    if (file != null) {
      file.writeTo(out);
    }
  }
}
