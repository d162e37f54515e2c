package dev.semel.rows;

import static dev.semel.rows.Lz.LEAST_MATCH;
import static dev.semel.rows.Lz.PIECE_BYTES;
import static dev.semel.rows.Lz.word;

import dev.semel.base.ByteWriter;
import java.util.Arrays;

/** Writes one {@link Lz} block after another. It is for one thread at a time. */
final class LzEncoder {
  private static final int HASH_BITS = 11;
  private static final long EACH_BYTE = 0x0101010101010101L;

  // A letter's entry in SYMBOLS has these bits beside its symbol.
  private static final int NO_TOKEN = 0x40;
  private static final int NO_TEXT = 0x80;

  private static final byte[] SYMBOLS = new byte[256];

  static {
    Arrays.fill(SYMBOLS, (byte) (NO_TOKEN | NO_TEXT));
    for (int symbol = 0; symbol < 1 << Lz.width(Lz.TEXT); symbol++) {
      int ofToken = Lz.letter(Lz.TOKEN, symbol);
      int ofText = Lz.letter(Lz.TEXT, symbol);
      SYMBOLS[ofToken] = (byte) (symbol | NO_TEXT);
      SYMBOLS[ofText] = (byte) (symbol | (ofText == ofToken ? 0 : NO_TOKEN));
    }
  }

  private final byte[] plain = new byte[Lz.MOST_BYTES + Lz.SLACK_BYTES];
  private final byte[] coded = new byte[Lz.MOST_BYTES / 4 * 5];
  private final byte[] ends = new byte[Lz.endsBytes(Lz.MOST_BYTES)];

  /** By the hash of four bytes, the last place at which they were looked for. */
  private final char[] places = new char[1 << HASH_BITS];

  private int lastDistance;
  private int otherDistance;
  private int split;
  private int size;

  /** The bits of the byte at {@link #size}, and their count. */
  private long pending;

  private int pendingBits;

  /** Codes rows and their tail, of at most {@link Lz#MOST_BYTES}, into {@link #coded}. */
  void encode(ByteWriter rows, ByteWriter tail) {
    int end = rows.size() + tail.size();
    System.arraycopy(rows.array(), 0, plain, 0, rows.size());
    System.arraycopy(tail.array(), 0, plain, rows.size(), tail.size());
    Arrays.fill(places, (char) 0);
    Arrays.fill(ends, 0, Lz.endsBytes(end), (byte) 0);
    lastDistance = 1;
    otherDistance = 1;
    size = 0;
    encodePart(0, rows.size());
    split = size;
    encodePart(rows.size(), end);
  }

  byte[] coded() {
    return coded;
  }

  /** Where the payload ends, and the tail starts. */
  int split() {
    return split;
  }

  int size() {
    return size;
  }

  private void encodePart(int start, int end) {
    if (start == end) {
      return;
    }
    pending = Lz.MARK;
    pendingBits = Lz.MARK_BITS;
    byte[] bytes = plain;
    char[] table = places;
    int literals = start;
    for (int at = Math.max(start, 1); at <= end - LEAST_MATCH; ) {
      long next = word(bytes, at);
      int slot = ((int) next * 0x9E3779B1) >>> (Integer.SIZE - HASH_BITS);
      int source = table[slot];
      table[slot] = (char) at;
      if ((int) word(bytes, source) != (int) next) {
        at += bytesOfWord(next) + 1;
      } else {
        at = putSequence(bytes, literals, at, chooseDistance(bytes, at, at - source, end), end);
        literals = at;
      }
    }
    if (literals < end) {
      putLiterals(bytes, literals, end);
    }
    size += pendingBits > 0 ? 1 : 0;
  }

  /**
   * How many letters and digits these eight bytes start with. The search goes from word to word,
   * since a match is found at any of its words, and is then extended backwards.
   */
  private static int bytesOfWord(long bytes) {
    long noDigits = ((bytes ^ EACH_BYTE * '0') & EACH_BYTE * 0x7F) + EACH_BYTE * (0x80 - 10);
    return Long.numberOfTrailingZeros(noDigits & ~bytes << 1 & EACH_BYTE * 0x80) / Byte.SIZE;
  }

  /** A recent distance takes fewer bits, so it wins if it matches a whole word. */
  private int chooseDistance(byte[] bytes, int at, int found, int end) {
    long next = word(bytes, at);
    int distance = word(bytes, at - otherDistance) == next ? otherDistance : found;
    distance = word(bytes, at - lastDistance) == next ? lastDistance : distance;
    // What lies beyond the end is left from another block, and must decide nothing.
    return at + Long.BYTES <= end ? distance : found;
  }

  /** Writes the literals before a match, and the match. Returns where that ends. */
  private int putSequence(byte[] bytes, int literals, int found, int distance, int end) {
    int matchEnd = endOfMatch(bytes, found, distance, end);
    int start = startOfMatch(bytes, found, distance, Math.max(literals, distance));
    putLiterals(bytes, literals, start);
    boolean isLast = distance == lastDistance;
    long ofDistance = number(distance - 1, Lz.DISTANCE_ORDER, 1);
    ofDistance = distance == otherDistance ? code(0b11, 2) : ofDistance;
    ofDistance = isLast ? code(0b01, 2) : ofDistance;
    otherDistance = isLast ? otherDistance : lastDistance;
    lastDistance = distance;
    int length = matchEnd - start;
    long ofLength = number(length - LEAST_MATCH, Lz.LENGTH_ORDER, 1);
    ofLength = length == Lz.likelyLength(ends, start - distance) ? code(1, 1) : ofLength;
    Lz.markEnd(ends, matchEnd);
    put(
        bitsOf(ofDistance) | bitsOf(ofLength) << countOf(ofDistance),
        countOf(ofDistance) + countOf(ofLength));
    return matchEnd;
  }

  private static int endOfMatch(byte[] bytes, int start, int distance, int end) {
    int at = start;
    long differs;
    while ((differs = word(bytes, at) ^ word(bytes, at - distance)) == 0 && at < end) {
      at += Long.BYTES;
    }
    return Math.min(end, at + Long.numberOfTrailingZeros(differs) / Byte.SIZE);
  }

  private static int startOfMatch(byte[] bytes, int found, int distance, int least) {
    int at = found;
    int same = Long.BYTES;
    while (same == Long.BYTES && at > least && at - distance >= Long.BYTES) {
      long differs = word(bytes, at - Long.BYTES) ^ word(bytes, at - distance - Long.BYTES);
      same = Long.numberOfLeadingZeros(differs) / Byte.SIZE;
      at -= same;
    }
    return Math.max(at, least);
  }

  private void putLiterals(byte[] bytes, int start, int end) {
    long count = number(end - start, Lz.LITERALS_ORDER, 0);
    put(bitsOf(count), countOf(count));
    for (int at = start; at < end; at += PIECE_BYTES) {
      putPiece(word(bytes, at), Math.min(PIECE_BYTES, end - at));
    }
  }

  private void putPiece(long letters, int count) {
    long kept = -1L >>> (Long.SIZE - Byte.SIZE * count);
    long symbols = (symbolsOf((int) letters) | symbolsOf((int) (letters >>> 32)) << 32) & kept;
    // No predictor could learn which alphabet comes next, so it is computed without a branch.
    int noToken = isNotZero(symbols & EACH_BYTE * NO_TOKEN);
    int isBytes = noToken & isNotZero(symbols & EACH_BYTE * NO_TEXT);
    int alphabet = isNotZero(symbols & EACH_BYTE * 0xF0) + noToken + isBytes;
    int width = Lz.width(alphabet);
    long packed = (symbols & EACH_BYTE * 0x3F & (isBytes - 1)) | (letters & kept & -isBytes);
    packed = (packed & 0x00FF00FF00FF00FFL) | (packed & 0xFF00FF00FF00FF00L) >>> (8 - width);
    packed = (packed & 0x0000FFFF0000FFFFL) | (packed & 0xFFFF0000FFFF0000L) >>> (16 - 2 * width);
    int lowCount = Math.min(count, PIECE_BYTES / 2);
    put((packed & 0xFFFFFFFFL) << Lz.ALPHABET_BITS | alphabet, Lz.ALPHABET_BITS + lowCount * width);
    put(packed >>> 32, (count - lowCount) * width);
  }

  private static int isNotZero(long value) {
    return (int) ((value | -value) >>> (Long.SIZE - 1));
  }

  private static long symbolsOf(int four) {
    return (SYMBOLS[four & 0xFF] & 0xFFL)
        | (SYMBOLS[four >>> 8 & 0xFF] & 0xFFL) << 8
        | (SYMBOLS[four >>> 16 & 0xFF] & 0xFFL) << 16
        | (SYMBOLS[four >>> 24] & 0xFFL) << 24;
  }

  /** So many zero bits, and then an Exp-Golomb code. */
  private static long number(int number, int order, int zeros) {
    int raised = number + (1 << order);
    int lowBits = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(raised);
    int allZeros = zeros + lowBits - order;
    return code((2L * (raised - (1 << lowBits)) + 1) << allZeros, allZeros + 1 + lowBits);
  }

  /** Some bits and their count, in one number. */
  private static long code(long bits, int count) {
    return bits << Byte.SIZE | count;
  }

  private static long bitsOf(long code) {
    return code >>> Byte.SIZE;
  }

  private static int countOf(long code) {
    return (int) code & 0xFF;
  }

  /** Writes up to 56 bits, lowest first. */
  private void put(long value, int bits) {
    long all = pending | value << pendingBits;
    int count = pendingBits + bits;
    Lz.setWord(coded, size, all);
    size += count >>> 3;
    pending = all >>> (count & ~7);
    pendingBits = count & 7;
  }
}
