package dev.semel.http;

import io.netty.util.AsciiString;
import java.util.Arrays;
import java.util.Objects;

/**
 * Text that lies in somebody else's array, with one character in each byte. Its lender points it
 * elsewhere later, so whoever keeps the text must keep {@link #toString}.
 */
public final class LentText implements CharSequence {
  private byte[] bytes = Body.EMPTY;
  private int offset;
  private int length;

  @SuppressWarnings("ReferenceEquality") // To store a reference costs the collector's barriers.
  public LentText pointAt(byte[] bytes, int offset, int length) {
    if (this.bytes != bytes) {
      this.bytes = bytes;
    }
    this.offset = offset;
    this.length = length;
    return this;
  }

  public byte[] array() {
    return bytes;
  }

  public int offset() {
    return offset;
  }

  public void copyTo(byte[] target, int at) {
    System.arraycopy(bytes, offset, target, at, length);
  }

  boolean startsWith(AsciiString prefix) {
    int from = prefix.arrayOffset();
    int size = prefix.length();
    return size <= length
        && Arrays.equals(bytes, offset, offset + size, prefix.array(), from, from + size);
  }

  @Override
  public int length() {
    return length;
  }

  @Override
  public char charAt(int index) {
    return (char) (bytes[offset + Objects.checkIndex(index, length)] & 0xff);
  }

  @Override
  public CharSequence subSequence(int start, int end) {
    return toString().substring(start, end);
  }

  /**
   * The constructor that takes a character set is too large to inline, and several times dearer.
   */
  @Override
  @SuppressWarnings("deprecation")
  public String toString() {
    return new String(bytes, 0, offset, length);
  }
}
