package dev.semel.app.codec;

import java.util.Arrays;

/**
 * A piece of JSON that is known beforehand, such as a field's name. Most fit two words, which are
 * compared and copied whole.
 */
record Token(byte[] bytes, int length, long first, long second) {
  static final int SHORT_BYTES = 2 * Long.BYTES;

  Token(byte[] bytes) {
    this(bytes, bytes.length, word(bytes, 0), word(bytes, Long.BYTES));
  }

  private static long word(byte[] bytes, int at) {
    return Words.get(Arrays.copyOf(bytes, SHORT_BYTES), at);
  }

  /** Keeps the first so many bytes of a word. */
  private static long mask(int count) {
    return count >= Long.BYTES ? -1 : (1L << (Byte.SIZE * Math.max(0, count))) - 1;
  }

  boolean isAt(byte[] json, int at) {
    if (length <= SHORT_BYTES && at <= json.length - SHORT_BYTES) {
      return (Words.get(json, at) & mask(length)) == first
          && (Words.get(json, at + Long.BYTES) & mask(length - Long.BYTES)) == second;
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
