package dev.semel.storage.hot;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.rows.Change;
import dev.semel.rows.Row;
import dev.semel.storage.ChecksummedFile;
import dev.semel.storage.blockfile.BlockFile;
import dev.semel.storage.blockfile.BlockFolder;
import dev.semel.storage.blockfile.FileBytes;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a group's hot rows are at one checkpoint.
 *
 * @param transientRow ends with that row's value, whose length stands in place of its keys, and
 *     whose checksum is its digest
 */
public record HotFiles(@Nullable BlockFile rowLog, @Nullable BlockFile transientRow) {
  public static final HotFiles NONE = new HotFiles(null, null);

  /** A record of an earlier release ends before these. */
  public static HotFiles readFrom(ByteReader in) {
    return in.hasMore()
        ? new HotFiles(
            in.bool() ? BlockFile.readFrom(in) : null, in.bool() ? BlockFile.readFrom(in) : null)
        : NONE;
  }

  public void writeTo(ByteWriter out) {
    write(rowLog, out);
    write(transientRow, out);
  }

  public List<BlockFile> all() {
    return Stream.of(rowLog, transientRow).filter(Objects::nonNull).toList();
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
    if (transientRow == null) {
      return null;
    }
    byte[] value =
        files.read(transientRow, transientRow.length() - transientRow.keys(), transientRow.keys());
    if (ChecksummedFile.checksum(value, 0, value.length) != transientRow.digest()) {
      throw BlockFolder.damage(transientRow, "fails its checksum");
    }
    return value;
  }

  private static void write(@Nullable BlockFile file, ByteWriter out) {
    out.bool(file != null);
    if (file != null) {
      file.writeTo(out);
    }
  }
}
