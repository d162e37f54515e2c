package dev.semel.storage.blockfile;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.rows.Block;
import dev.semel.rows.RowHash;
import dev.semel.storage.ChecksummedFile;
import java.util.Arrays;

/**
 * One block as a file holds it: a count of hashes, the payload's length, the hashes, the payload,
 * and a checksum of all that. A frame with no hashes holds the dictionary of the frames after it.
 * It lies at {@code [start, end)} of an array.
 */
public record Frame(
    byte[] array, int start, int end, int keyCount, int payloadOffset, int payloadLength) {
  /** The two varints that start a frame take no more than this. */
  static final int MOST_HEADER_BYTES = 10;

  private static final long ODD = 0xD6E8FEB86659FD93L;

  static Frame writeDictionary(byte[] dictionary, ByteWriter out) {
    return write(
        new Block(0, 0, RowHash.UNKEYED, dictionary, dictionary, 0, 0, 0, dictionary.length), out);
  }

  /** A block lays its hashes out as {@link ShortHash} does. */
  static Frame write(Block block, ByteWriter out) {
    int start = out.size();
    int keyCount = block.keyCount();
    int length = block.payloadLength();
    out.varint(keyCount).varint(length);
    int payloadOffset =
        out.raw(block.bytes(), block.hashesOffset(), keyCount * ShortHash.BYTES).size();
    out.raw(block.bytes(), block.payloadOffset(), length);
    out.int32(ChecksummedFile.checksum(out.array(), start, out.size() - start));
    return new Frame(out.array(), start, out.size(), keyCount, payloadOffset, length);
  }

  /** The length that a frame claims to have. Only its header need be in the array. */
  static long lengthAt(byte[] array, int start) {
    ByteReader in = new ByteReader(array, start, array.length - start);
    long rest = (long) in.varint32() * ShortHash.BYTES + in.varint32() + Integer.BYTES;
    return in.position() - start + rest;
  }

  /** Throws {@link ByteReader.Malformed} unless a whole and sound frame starts there. */
  public static Frame at(byte[] array, int start) {
    ByteReader in = new ByteReader(array, start, array.length - start);
    int keyCount = in.varint32();
    int payloadLength = in.varint32();
    in.skip((int) Math.min(Integer.MAX_VALUE, (long) keyCount * ShortHash.BYTES));
    int payloadOffset = in.skip(payloadLength);
    if (ChecksummedFile.checksum(array, start, in.position() - start) != in.int32()) {
      throw new ByteReader.Malformed("a block fails its checksum");
    }
    return new Frame(array, start, in.position(), keyCount, payloadOffset, payloadLength);
  }

  public int length() {
    return end - start;
  }

  public boolean isDictionary() {
    return keyCount == 0;
  }

  /** The block that it holds in this file. */
  public Block asBlock(BlockFile file, byte[] dictionary) {
    int hashes = payloadOffset - keyCount * ShortHash.BYTES;
    return new Block(
        0,
        file.bucket(),
        file.rowHash(),
        dictionary,
        array,
        hashes,
        keyCount,
        payloadOffset,
        payloadLength);
  }

  long hash(int index) {
    return ShortHash.read(array, payloadOffset - (keyCount - index) * ShortHash.BYTES);
  }

  /** How many of its changes come up to the last one with this hash, that one included. */
  public int changesThrough(long hash) {
    int count = keyCount;
    while (count > 0 && hash(count - 1) != hash) {
      count--;
    }
    return count;
  }

  public byte[] payload() {
    return Arrays.copyOfRange(array, payloadOffset, payloadOffset + payloadLength);
  }

  /** The digest of a file that had this digest before the frame was added. */
  long digestAfter(long digest) {
    int checksum = new ByteReader(array, end - Integer.BYTES, Integer.BYTES).int32();
    long mixed = (digest ^ ((long) length() << Integer.SIZE) ^ checksum) * ODD;
    return mixed ^ mixed >>> Integer.SIZE;
  }
}
