package dev.semel.storage.hot;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.storage.ChecksummedFile;
import dev.semel.storage.blockfile.BlockFile;
import dev.semel.storage.blockfile.BlockFolder;
import dev.semel.storage.blockfile.FileBytes;
import java.util.ArrayList;
import java.util.List;

/**
 * Where the transient row's value is. Most of it repeats blocks that the same checkpoint has put
 * into their files, and those parts are not written again.
 *
 * @param file ends with the row's <i>stored form</i>, whose length stands in place of its keys, and
 *     whose checksum is its digest
 * @param sources the files that hold the other parts. With none, the stored form is the value.
 */
public record TransientRow(BlockFile file, List<BlockFile> sources) {
  /** The value has, at {@code valueOffset}, the same bytes as a file has at {@code fileOffset}. */
  public record Part(int valueOffset, int length, BlockFile source, int fileOffset) {}

  /**
   * Appends a value to a file, durably. The caller must hold the result's sources.
   *
   * @param parts in the value's order
   */
  static TransientRow write(byte[] value, List<Part> parts, BlockFile file, BlockFolder folder) {
    if (parts.isEmpty()) {
      return new TransientRow(append(value, value.length, file, folder), List.of());
    }
    List<BlockFile> sources = new ArrayList<>();
    ByteWriter out = folder.takeBuffer();
    out.varint(value.length).int32(ChecksummedFile.checksum(value, 0, value.length));
    int at = 0;
    for (Part part : parts) {
      if (!sources.contains(part.source)) {
        sources.add(part.source);
      }
      out.varint(part.valueOffset - at).raw(value, at, part.valueOffset - at);
      out.varint(sources.indexOf(part.source)).varint(part.fileOffset).varint(part.length);
      at = part.valueOffset + part.length;
    }
    out.varint(value.length - at).raw(value, at, value.length - at);
    BlockFile longer = append(out.array(), out.size(), file, folder);
    folder.giveBack(out);
    return new TransientRow(longer, List.copyOf(sources));
  }

  private static BlockFile append(byte[] form, int length, BlockFile file, BlockFolder folder) {
    return folder.append(file, form, length, ChecksummedFile.checksum(form, 0, length), length);
  }

  /** Reads and checks the value. */
  byte[] read(FileBytes files) {
    byte[] form = files.read(file, file.length() - file.keys(), file.keys());
    if (ChecksummedFile.checksum(form, 0, form.length) != file.digest()) {
      throw BlockFolder.damage(file, "fails its checksum");
    }
    return sources.isEmpty() ? form : assemble(form, files);
  }

  private byte[] assemble(byte[] form, FileBytes files) {
    ByteReader in = new ByteReader(form);
    byte[] value = new byte[in.varint32()];
    int checksum = in.int32();
    for (int at = 0; in.hasMore(); ) {
      int length = in.varint32();
      System.arraycopy(form, in.skip(length), value, at, length);
      at += length;
      if (in.hasMore()) {
        BlockFile source = sources.get(in.varint32());
        int offset = in.varint32();
        length = in.varint32();
        files.read(source, offset, value, at, length);
        at += length;
      }
    }
    if (ChecksummedFile.checksum(value, 0, value.length) != checksum) {
      throw BlockFolder.damage(file, "refers to blocks that fail its checksum");
    }
    return value;
  }
}
