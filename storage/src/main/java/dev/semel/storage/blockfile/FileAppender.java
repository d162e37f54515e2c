package dev.semel.storage.blockfile;

import dev.semel.base.ByteWriter;
import dev.semel.rows.Block;
import dev.semel.rows.RowHash;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Adds frames to an open file, for one checkpoint or one install. For one thread at a time. */
public final class FileAppender {
  /** Each piece is synced as it is written, so that a sync of the log never waits behind more. */
  static final int PIECE_BYTES = 896 << 10;

  /** With the limit on bytes, these bound an open file's index at about 2 MB. */
  private static final int MOST_KEYS = 96_000;

  private static final int MOST_ENTRIES = 2 * MOST_KEYS;

  /** Room for a dictionary, which may come before a file's last block. */
  public static final int MOST_FILE_BYTES = SortedIndex.OFFSET_LIMIT - (1 << 20);

  private final BlockFolder folder;
  private final BlockFile start;
  private final OpenIndex index;
  private @Nullable ByteWriter unwritten;
  private int written;
  private long digest;

  /** The last block's dictionary, which the next block most likely shares. */
  private byte[] dictionary;

  /** Goes on from where a file ends. */
  public FileAppender(BlockFolder folder, BlockFile start, OpenIndex index) {
    this.folder = folder;
    this.start = start;
    this.index = index;
    written = start.length();
    digest = start.digest();
    dictionary = index.dictionary();
  }

  public RowHash rowHash() {
    return start.rowHash();
  }

  public long fileId() {
    return start.id();
  }

  /** Where the file has the payload of the block that was added last. */
  public int lastPayloadOffset(Block last) {
    return length() - Integer.BYTES - last.payloadLength();
  }

  public void add(Block block) {
    if (!Arrays.equals(dictionary, block.dictionary())) {
      note(length(), Frame.writeDictionary(block.dictionary(), buffer()));
    }
    dictionary = block.dictionary();
    note(length(), Frame.write(block, buffer()));
  }

  /** Copies a frame of another file. */
  public void add(Frame frame) {
    int offset = length();
    buffer().raw(frame.array(), frame.start(), frame.length());
    note(offset, frame);
  }

  /**
   * Depends on the frames alone, so every replica ends its files at the same blocks.
   *
   * @param share the index may take only this fraction of its usual memory: 2 for a half
   */
  public boolean isFull(int fileBytes, int share) {
    return length() >= fileBytes
        || index.keys() >= MOST_KEYS / share
        || index.entries() >= MOST_ENTRIES / share
        || index.frames() >= OpenIndex.MOST_FRAMES;
  }

  /** Makes the frames durable, and leaves the file open. */
  public IndexedFile finish() {
    writePiece();
    return new IndexedFile(describe(0), index);
  }

  /** Makes the frames durable, with the index after them. */
  public IndexedFile seal() {
    ByteWriter sorted = folder.takeBuffer();
    index.writeSorted(sorted);
    BlockFile file = describe(sorted.size());
    for (int at = 0, length; at < sorted.size(); at += length) {
      length = Math.min(PIECE_BYTES - buffer().size(), sorted.size() - at);
      buffer().raw(sorted.array(), at, length);
      writePiece();
    }
    folder.giveBack(sorted);
    return new IndexedFile(file, new SortedIndex(folder, file));
  }

  private int length() {
    return written + (unwritten == null ? 0 : unwritten.size());
  }

  private BlockFile describe(int indexBytes) {
    return new BlockFile(
        start.id(), start.bucket(), start.rowHash(), length(), digest, index.keys(), indexBytes);
  }

  private void note(int offset, Frame frame) {
    index.add(offset, frame);
    digest = frame.digestAfter(digest);
    if (length() - written >= PIECE_BYTES) {
      writePiece();
    }
  }

  private ByteWriter buffer() {
    unwritten = unwritten == null ? folder.takeBuffer() : unwritten;
    return unwritten;
  }

  private void writePiece() {
    if (unwritten != null) {
      int end = length();
      folder.write(start.id(), written, unwritten);
      written = end;
      unwritten = null;
    }
  }
}
