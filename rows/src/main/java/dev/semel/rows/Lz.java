package dev.semel.rows;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * A variant of LZ77 for blocks of a few kilobytes. Its codes are fixed, so a block has no tables to
 * build, store or read back, which is most of what zstd spends on such a block. format/FORMATS.md
 * has the layout, and journal/decisions/storage/a-coder-for-small-blocks.md the reasons.
 */
final class Lz {
  /** The most that a payload and its tail may hold together. */
  static final int MOST_BYTES = 48 << 10;

  /** Words are read and written whole, so every buffer has this much to spare. */
  static final int SLACK_BYTES = 2 * Long.BYTES;

  /** Each part starts with these bits. No zstd frame does, since the highest is reserved there. */
  static final int MARK = 0b1000;

  static final int MARK_BITS = 4;
  static final int LEAST_MATCH = 4;

  /** Literals are coded this many at a time, in the narrowest alphabet that has them all. */
  static final int PIECE_BYTES = Long.BYTES;

  static final int ALPHABET_BITS = 2;

  /**
   * These are part of the format, and the fourth alphabet is every byte. A letter that is in
   * several has the same symbol in each.
   */
  private static final String[] ALPHABETS = {
    "0123456789abcdef",
    "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ-_",
    "0123456789abcdefghijklmnopqrstuvwxyzABCDE \":I,{LMNOP}RST[]/.@'-_",
  };

  static final int HEX = 0;
  static final int TOKEN = 1;
  static final int TEXT = 2;
  static final int BYTES = 3;

  // The orders of the Exp-Golomb codes.
  static final int LITERALS_ORDER = 1;
  static final int LENGTH_ORDER = 3;
  static final int DISTANCE_ORDER = 9;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Lz() {}

  static boolean isMark(byte first) {
    return (first & ((1 << MARK_BITS) - 1)) == MARK;
  }

  /** How many bits a symbol of this alphabet takes: 4, 6, 6 or 8. */
  static int width(int alphabet) {
    return 4 + ((alphabet + 1) & ~1);
  }

  /** The byte that a symbol stands for. */
  static int letter(int alphabet, int symbol) {
    return alphabet == BYTES ? symbol : ALPHABETS[alphabet].charAt(symbol);
  }

  static long word(byte[] bytes, int at) {
    return (long) WORDS.get(bytes, at);
  }

  static void setWord(byte[] bytes, int at, long word) {
    WORDS.set(bytes, at, word);
  }

  /**
   * A match mostly ends where an earlier one did within its source, since a field's value starts
   * there.
   *
   * @param ends a bit for each place at which a match has ended
   */
  static int likelyLength(byte[] ends, int source) {
    int from = source + LEAST_MATCH;
    return LEAST_MATCH + Long.numberOfTrailingZeros(word(ends, from >>> 3) >>> (from & 7));
  }

  static void markEnd(byte[] ends, int at) {
    ends[at >>> 3] |= (byte) (1 << (at & 7));
  }

  /** How much of {@code ends} a block of this size uses. */
  static int endsBytes(int plainBytes) {
    return plainBytes / Byte.SIZE + SLACK_BYTES;
  }
}
