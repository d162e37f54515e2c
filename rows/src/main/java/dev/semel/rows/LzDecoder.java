package dev.semel.rows;

import static dev.semel.rows.Lz.LEAST_MATCH;
import static dev.semel.rows.Lz.PIECE_BYTES;
import static dev.semel.rows.Lz.setWord;
import static dev.semel.rows.Lz.word;

import dev.semel.base.ByteReader;
import java.util.Arrays;

/**
 * Reads one {@link Lz} block after another. It is for one thread at a time. What {@link LzEncoder}
 * did not write ends in {@link ByteReader.Malformed}, or in other bytes of the claimed length.
 */
final class LzDecoder {
  /** No number of a valid block has more zeros before it. */
  private static final int MOST_ZEROS = 16;

  /** Indexed by 256 times the alphabet, plus the symbol. */
  private static final byte[] LETTERS = new byte[(Lz.BYTES + 1) << Byte.SIZE];

  static {
    for (int alphabet = 0; alphabet <= Lz.BYTES; alphabet++) {
      for (int symbol = 0; symbol < 1 << Lz.width(alphabet); symbol++) {
        LETTERS[alphabet << Byte.SIZE | symbol] = (byte) Lz.letter(alphabet, symbol);
      }
    }
  }

  private final byte[] ends = new byte[Lz.endsBytes(Lz.MOST_BYTES)];
  private byte[] coded = new byte[0];
  private int lastDistance;
  private int otherDistance;

  /** In bits. */
  private int position;

  private int limit;

  /** Starts a block whose parts hold this much together. */
  void begin(int plainBytes) {
    require(plainBytes >= 0 && plainBytes <= Lz.MOST_BYTES);
    Arrays.fill(ends, 0, Lz.endsBytes(plainBytes), (byte) 0);
    lastDistance = 1;
    otherDistance = 1;
  }

  /**
   * Decodes the block's next part into {@code plain}, from {@code start} until {@code end}. That
   * array holds the part before it, and has {@link Lz#SLACK_BYTES} to spare.
   */
  void decodePart(byte[] bytes, int offset, int length, byte[] plain, int start, int end) {
    if (start < end) {
      beginPart(bytes, offset, length);
      decodeOn(plain, start, end, end);
    }
  }

  /** Starts the block's next part, which must not be empty. */
  void beginPart(byte[] bytes, int offset, int length) {
    require(length > 0 && length <= 2 * Lz.MOST_BYTES && Lz.isMark(bytes[offset]));
    if (coded.length < length + Lz.SLACK_BYTES) {
      coded = new byte[2 * length + Lz.SLACK_BYTES];
    }
    System.arraycopy(bytes, offset, coded, 0, length);
    position = Lz.MARK_BITS;
    limit = Byte.SIZE * length;
  }

  /**
   * Goes on from {@code start} with a part that ends at {@code end}, at least until {@code wanted},
   * and returns how far it has come.
   */
  int decodeOn(byte[] plain, int start, int wanted, int end) {
    int at = start;
    while (at < wanted) {
      at = takeLiterals(plain, at, end);
      at = at < end ? takeMatch(plain, at, end) : at;
    }
    require(at < end || Math.ceilDiv(position, Byte.SIZE) * Byte.SIZE == limit);
    return at;
  }

  private int takeLiterals(byte[] plain, int start, int end) {
    int runEnd = start + takeNumber(Lz.LITERALS_ORDER);
    require(runEnd <= end);
    for (int at = start; at < runEnd; at += PIECE_BYTES) {
      long head = peek();
      int alphabet = (int) head & Lz.BYTES;
      int width = Lz.width(alphabet);
      int highAt = position + Lz.ALPHABET_BITS + 4 * width;
      long high = word(coded, highAt >>> 3) >>> (highAt & 7);
      setWord(
          plain,
          at,
          lettersOf(head >>> Lz.ALPHABET_BITS, alphabet, width)
              | lettersOf(high, alphabet, width) << Integer.SIZE);
      position += Lz.ALPHABET_BITS + Math.min(PIECE_BYTES, runEnd - at) * width;
    }
    return runEnd;
  }

  private static long lettersOf(long symbols, int alphabet, int width) {
    int row = alphabet << Byte.SIZE;
    int mask = (1 << width) - 1;
    int four = (int) symbols;
    return (LETTERS[row | (four & mask)] & 0xFFL)
        | (LETTERS[row | ((four >>> width) & mask)] & 0xFFL) << 8
        | (LETTERS[row | ((four >>> (2 * width)) & mask)] & 0xFFL) << 16
        | (LETTERS[row | ((four >>> (3 * width)) & mask)] & 0xFFL) << 24;
  }

  private int takeMatch(byte[] plain, int start, int end) {
    int flags = (int) peek() & 0b11;
    position += 1 + (flags & 1);
    if (flags != 0b01) {
      int next = flags == 0b11 ? otherDistance : takeNumber(Lz.DISTANCE_ORDER) + 1;
      otherDistance = lastDistance;
      lastDistance = next;
    }
    int distance = lastDistance;
    require(distance <= start);
    boolean isLikely = (peek() & 1) != 0;
    position++;
    int matchEnd =
        start
            + (isLikely
                ? Lz.likelyLength(ends, start - distance)
                : LEAST_MATCH + takeNumber(Lz.LENGTH_ORDER));
    require(matchEnd <= end);
    if (distance >= Long.BYTES) {
      for (int at = start; at < matchEnd; at += 2 * Long.BYTES) {
        setWord(plain, at, word(plain, at - distance));
        setWord(plain, at + Long.BYTES, word(plain, at + Long.BYTES - distance));
      }
    } else {
      for (int at = start; at < matchEnd; at++) {
        plain[at] = plain[at - distance];
      }
    }
    Lz.markEnd(ends, matchEnd);
    return matchEnd;
  }

  private int takeNumber(int order) {
    long bits = peek();
    int zeros = Long.numberOfTrailingZeros(bits);
    require(zeros <= MOST_ZEROS);
    int lowBits = zeros + order;
    position += zeros + 1 + lowBits;
    return (int) ((bits >>> (zeros + 1)) & ((1 << lowBits) - 1)) + (1 << lowBits) - (1 << order);
  }

  /** At least the next 57 bits. Those beyond the part mean nothing. */
  private long peek() {
    require(position < limit);
    return word(coded, position >>> 3) >>> (position & 7);
  }

  private static void require(boolean isValid) {
    if (!isValid) {
      throw new ByteReader.Malformed("a block does not decompress");
    }
  }
}
