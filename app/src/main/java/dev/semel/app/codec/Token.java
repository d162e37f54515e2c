package dev.semel.app.codec;

import java.util.Arrays;

/**
 * A piece of JSON that is known beforehand, such as a field's name. Most fit two words, which are
 * compared and copied whole.
 */
final class Token {
  static final int SHORT_BYTES = 2 * Long.BYTES;

  final int length;
  private final byte[] bytes;
  private final long first;
  private final long second;
  private final long firstMask;
  private final long secondMask;

  Token(byte[] bytes) {
    this.bytes = bytes;
    length = bytes.length;
    byte[] padded = Arrays.copyOf(bytes, SHORT_BYTES);
    first = Words.get(padded, 0);
    second = Words.get(padded, Long.BYTES);
    Arrays.fill(padded, 0, Math.min(length, SHORT_BYTES), (byte) -1);
    firstMask = Words.get(padded, 0);
    secondMask = Words.get(padded, Long.BYTES);
  }

  boolean isAt(byte[] json, int at) {
    if (length <= SHORT_BYTES && at <= json.length - SHORT_BYTES) {
      return (Words.get(json, at) & firstMask) == first
          && (Words.get(json, at + Long.BYTES) & secondMask) == second;
    }
    return length <= json.length - at && Arrays.equals(json, at, at + length, bytes, 0, length);
  }

  /** It may overwrite {@link #SHORT_BYTES}, however short it is. */
  void copyTo(byte[] json, int at) {
    if (length <= SHORT_BYTES) {
      Words.set(json, at, first);
      Words.set(json, at + Long.BYTES, second);
    } else {
      System.arraycopy(bytes, 0, json, at, length);
    }
  }
}
