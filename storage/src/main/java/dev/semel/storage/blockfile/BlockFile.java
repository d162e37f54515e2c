package dev.semel.storage.blockfile;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.rows.RowHash;
import java.util.List;

/**
 * What a checkpoint knows of one file. The file holds {@code length} bytes of frames, and then its
 * index if it is sealed. Anything after that was left by a crash, or belongs to a later checkpoint.
 *
 * @param id names the file on this node only
 * @param digest covers every frame in order, so equal digests on two nodes mean equal blocks
 * @param keys how many different hashes its blocks list
 * @param indexBytes 0 while the file is open
 */
public record BlockFile(
    long id, long bucket, RowHash rowHash, int length, long digest, int keys, int indexBytes) {
  private static final String SUFFIX = ".blocks";

  static BlockFile empty(long id, long bucket, RowHash rowHash) {
    return new BlockFile(id, bucket, rowHash, 0, 0, 0, 0);
  }

  static String nameOf(long id) {
    return id + SUFFIX;
  }

  /** The ID in a file's name, or -1 if it is not a block file's. */
  public static long idOf(String name) {
    return name.matches("[0-9]{1,18}\\" + SUFFIX)
        ? Long.parseLong(name, 0, name.length() - SUFFIX.length(), 10)
        : -1;
  }

  /** Those of some files that are not among others, at any length. */
  public static List<BlockFile> without(List<BlockFile> files, List<BlockFile> others) {
    return files.stream()
        .filter(file -> others.stream().noneMatch(it -> it.id == file.id))
        .toList();
  }

  String name() {
    return nameOf(id);
  }

  public boolean isSealed() {
    return indexBytes > 0;
  }

  public long bytes() {
    return (long) length + indexBytes;
  }

  /** The same file under another ID, which makes equal files of two nodes equal objects. */
  public BlockFile withId(long other) {
    return new BlockFile(other, bucket, rowHash, length, digest, keys, indexBytes);
  }

  public void writeTo(ByteWriter out) {
    // The mask is nearly always all ones, so its complement takes one byte.
    out.varint(id).varint(bucket).int64(rowHash.secret()).varint(~rowHash.mask());
    out.varint(length).int64(digest).varint(keys).varint(indexBytes);
  }

  public static BlockFile readFrom(ByteReader in) {
    return new BlockFile(
        in.varint(),
        in.varint(),
        new RowHash(in.int64(), ~in.varint()),
        in.varint32(),
        in.int64(),
        in.varint32(),
        in.varint32());
  }
}
