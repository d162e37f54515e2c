package dev.semel.http;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/** A message body as it arrives. One that comes in a single piece is copied only once. */
public class Body {
  public static final byte[] EMPTY = {};

  /** The most that a request line, or the header fields of a message, may take. */
  public static final int MAX_HEAD_BYTES = 32 * 1024;

  private byte[] bytes = EMPTY;
  private int length;
  private int announced;

  /** Lets a body that grows end in an array of its own length, which saves its last copy. */
  public void announce(long contentLength) {
    announced = (int) Math.min(contentLength, Integer.MAX_VALUE);
  }

  /** Adds as much of a piece as the limit allows, and returns whether that was all of it. */
  public boolean fill(ByteBuf piece, int maxBytes) {
    int size = Math.min(piece.readableBytes(), maxBytes - length);
    if (length + size > bytes.length) {
      int most = announced >= length + size ? Math.min(announced, maxBytes) : maxBytes;
      bytes = Arrays.copyOf(bytes, Math.max(length + size, Math.min(most, 2 * length)));
    }
    piece.getBytes(piece.readerIndex(), bytes, length, size);
    length += size;
    return size == piece.readableBytes();
  }

  /** The memory that the body takes so far, which may be up to twice its length. */
  public int capacity() {
    return bytes.length;
  }

  public int length() {
    return length;
  }

  /** What has arrived. The caller must not change it. */
  protected final byte[] peek() {
    return length == bytes.length ? bytes : Arrays.copyOf(bytes, length);
  }

  /** Hands over what has arrived and starts afresh. */
  public byte[] take() {
    byte[] whole = peek();
    bytes = EMPTY;
    length = 0;
    return whole;
  }
}
