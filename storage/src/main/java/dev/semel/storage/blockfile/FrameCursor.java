package dev.semel.storage.blockfile;

import dev.semel.base.ByteReader;

/** Reads a file's frames in order, and checks each. For one thread. */
public final class FrameCursor {
  private static final int SCAN_BYTES = 256 << 10;

  /** Most blocks are smaller than this. */
  public static final int SINGLE_BYTES = 6 << 10;

  private final FileBytes files;
  private final BlockFile file;
  private final int readBytes;

  /** Holds the file's bytes from {@code bufferOffset} on. */
  private byte[] buffer = new byte[0];

  private int bufferOffset;
  private int bufferedBytes;

  /** What a read of just its length goes into. */
  private byte[] spare = buffer;

  private int offset;
  private long digest;

  public FrameCursor(FileBytes files, BlockFile file) {
    this(files, file, 0, SCAN_BYTES);
  }

  private FrameCursor(FileBytes files, BlockFile file, int offset, int readBytes) {
    this.files = files;
    this.file = file;
    this.readBytes = readBytes;
    this.offset = offset;
    bufferOffset = offset;
  }

  public static Frame readOne(FileBytes files, BlockFile file, int offset) {
    return readOne(files, file, offset, new byte[0]);
  }

  /** The same, into {@code spare} as a rule, which should have {@link #SINGLE_BYTES}. */
  public static Frame readOne(FileBytes files, BlockFile file, int offset, byte[] spare) {
    FrameCursor cursor = new FrameCursor(files, file, offset, SINGLE_BYTES);
    cursor.spare = spare;
    return cursor.read();
  }

  /** Where the next frame starts. */
  public int offset() {
    return offset;
  }

  /** The digest of the frames that have been read. */
  public long digest() {
    return digest;
  }

  public boolean hasNext() {
    return offset < file.length();
  }

  public Frame next() {
    Frame frame = read();
    offset += frame.length();
    digest = frame.digestAfter(digest);
    if (!hasNext() && digest != file.digest()) {
      throw BlockFolder.damage(file, "holds other blocks than its checkpoint says");
    }
    return frame;
  }

  private Frame read() {
    try {
      fill(Frame.MOST_HEADER_BYTES);
      fill(Frame.lengthAt(buffer, offset - bufferOffset));
      return Frame.at(buffer, offset - bufferOffset);
    } catch (ByteReader.Malformed malformed) {
      throw BlockFolder.damage(file, "is damaged at " + offset + ": " + malformed.getMessage());
    }
  }

  /** Has the buffer hold this many bytes from the offset on, or as many as the file has. */
  private void fill(long bytes) {
    int left = file.length() - offset;
    if (offset + Math.min(bytes, left) > bufferOffset + bufferedBytes) {
      bufferedBytes = (int) Math.min(Math.max(bytes, readBytes), left);
      if (bufferedBytes == spare.length) {
        files.read(file, offset, spare, 0, bufferedBytes);
        buffer = spare;
      } else {
        buffer = files.read(file, offset, bufferedBytes);
      }
      bufferOffset = offset;
    }
  }
}
