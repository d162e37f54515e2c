package dev.semel.http.h2;

import java.util.Arrays;

/**
 * Undoes HPACK's Huffman code, in which most servers and clients send their headers. The code is
 * canonical: those of one length count up in the order of their symbols.
 */
final class Huffman {
  /** The bits of each byte's code, and then of the end of a string (RFC 7541, appendix B). */
  private static final byte[] LENGTHS = {
    13, 23, 28, 28, 28, 28, 28, 28, 28, 24, 30, 28, 28, 30, 28, 28, 28, 28, 28, 28, 28, 28, 30, 28,
    28, 28, 28, 28, 28, 28, 28, 28, 6, 10, 10, 12, 13, 6, 8, 11, 10, 10, 8, 11, 8, 6, 6, 6, 5, 5, 5,
    6, 6, 6, 6, 6, 6, 6, 7, 8, 15, 6, 12, 10, 13, 6, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7,
    7, 7, 7, 7, 7, 7, 8, 7, 8, 13, 19, 13, 14, 6, 15, 5, 6, 5, 6, 5, 6, 6, 6, 5, 7, 7, 6, 6, 6, 5,
    6, 7, 6, 5, 5, 6, 7, 7, 7, 7, 7, 15, 11, 14, 13, 28, 20, 22, 20, 20, 22, 22, 22, 23, 22, 23, 23,
    23, 23, 23, 24, 23, 24, 24, 22, 23, 24, 23, 23, 23, 23, 21, 22, 23, 22, 23, 23, 24, 22, 21, 20,
    22, 22, 23, 23, 21, 23, 22, 22, 24, 21, 22, 23, 23, 21, 21, 22, 21, 23, 22, 23, 23, 20, 22, 22,
    22, 23, 22, 22, 23, 26, 26, 20, 19, 22, 23, 22, 25, 26, 26, 26, 27, 27, 26, 24, 25, 19, 21, 26,
    27, 27, 26, 27, 24, 21, 21, 26, 26, 28, 27, 27, 27, 20, 24, 20, 21, 22, 21, 21, 23, 22, 22, 25,
    25, 24, 24, 26, 23, 26, 27, 26, 26, 27, 27, 27, 27, 27, 28, 27, 27, 27, 27, 27, 26, 30
  };

  private static final int END_OF_STRING = 256;
  private static final int SHORTEST = 5;
  private static final int LONGEST = 30;

  /** Letters, digits and most punctuation have codes of at most so many bits. */
  private static final int QUICK_BITS = 8;

  /** By its first bits, a short code's symbol times 256 plus its length; 0 for a longer code. */
  private static final char[] QUICK = new char[1 << QUICK_BITS];

  // The symbols in the order of their codes. For each length: the code that follows its last, and
  // what turns one of its codes into a place among the symbols.
  private static final int[] SYMBOLS = new int[LENGTHS.length];
  private static final int[] LIMITS = new int[LONGEST + 1];
  private static final int[] PLACES = new int[LONGEST + 1];

  static {
    for (int bits = SHORTEST, code = 0, place = 0; bits <= LONGEST; bits++, code <<= 1) {
      PLACES[bits] = place - code;
      for (int symbol = 0; symbol < LENGTHS.length; symbol++) {
        if (LENGTHS[symbol] == bits) {
          if (bits <= QUICK_BITS) {
            int spare = QUICK_BITS - bits;
            Arrays.fill(QUICK, code << spare, (code + 1) << spare, (char) (symbol << 8 | bits));
          }
          SYMBOLS[place++] = symbol;
          code++;
        }
      }
      LIMITS[bits] = code;
    }
  }

  private Huffman() {}

  static int mostBytes(int codedBytes) {
    return codedBytes * Byte.SIZE / SHORTEST;
  }

  /** Returns where the text ends in {@code out}, or -1 if the input is no whole string. */
  static int decode(byte[] in, int from, int to, byte[] out, int start) {
    long window = 0; // The bits that are next, from the top. Those beyond the input are zero.
    int held = 0;
    int end = start;
    for (int at = from; ; ) {
      for (; held <= Long.SIZE - Byte.SIZE && at < to; held += Byte.SIZE) {
        window |= (in[at++] & 0xffL) << (Long.SIZE - Byte.SIZE - held);
      }
      int entry = QUICK[(int) (window >>> (Long.SIZE - QUICK_BITS))];
      entry = entry == 0 ? longCode(window) : entry;
      int bits = entry & 0xff;
      if (bits > held) {
        // Only padding may be left, which is fewer than eight ones.
        return held < Byte.SIZE && Long.numberOfLeadingZeros(~window) == held ? end : -1;
      } else if (entry >>> 8 == END_OF_STRING) {
        return -1;
      }
      out[end++] = (byte) (entry >>> 8);
      window <<= bits;
      held -= bits;
    }
  }

  private static int longCode(long window) {
    int bits = QUICK_BITS + 1;
    while (window >>> (Long.SIZE - bits) >= LIMITS[bits]) {
      bits++;
    }
    return SYMBOLS[(int) (window >>> (Long.SIZE - bits)) + PLACES[bits]] << 8 | bits;
  }
}
