package dev.semel.app.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Handles JSON eight bytes at a time. The first byte is a word's lowest. */
final class Words {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long EACH_BYTE = 0x0101010101010101L;

  /** The least number whose digits do not fit a word. */
  static final int NINE_DIGITS = 100_000_000;

  private Words() {}

  static long get(byte[] bytes, int at) {
    return (long) LONGS.get(bytes, at);
  }

  static void set(byte[] bytes, int at, long word) {
    LONGS.set(bytes, at, word);
  }

  /**
   * Where the run of ASCII ends that a JSON string can hold with no escape, or {@code stop} comes.
   */
  static int endOfPlainText(byte[] bytes, int start, char stop) {
    int at = start;
    for (; at <= bytes.length - Long.BYTES; at += Long.BYTES) {
      long word = get(bytes, at);
      // A subtraction sets the top bit of a byte that is too low. Its borrow spoils only later
      // ones.
      long quotes = (word ^ (EACH_BYTE * '"')) - EACH_BYTE;
      long backslashes = (word ^ (EACH_BYTE * '\\')) - EACH_BYTE;
      long stops = (word ^ (EACH_BYTE * stop)) - EACH_BYTE;
      long others =
          (word | quotes | backslashes | stops | (word - EACH_BYTE * ' ')) & (EACH_BYTE << 7);
      if (others != 0) {
        return at + Long.numberOfTrailingZeros(others) / Byte.SIZE;
      }
    }
    while (at < bytes.length && isPlain(bytes[at]) && bytes[at] != stop) {
      at++;
    }
    return at;
  }

  /**
   * Writes a number from 0 up to {@link #NINE_DIGITS}, and returns where it ends. It overwrites a
   * whole word. No branch depends on the count of digits, which no predictor could learn.
   */
  static int setDigits(byte[] bytes, int at, int number) {
    long fours = (number / 10_000) | ((long) (number % 10_000) << 32);
    // Each product and shift divides all parts of the word at once: by 100, and then by 10.
    long hundreds = ((fours * 10_486) >>> 20) & 0x7F0000007FL;
    long twos = hundreds | ((fours - 100 * hundreds) << 16);
    long tens = ((twos * 103) >>> 10) & 0x000F000F000F000FL;
    long digits = tens | ((twos - 10 * tens) << 8);
    int zeros = Long.numberOfTrailingZeros(digits | 1L << 56) >>> 3;
    set(bytes, at, (digits | EACH_BYTE * '0') >>> (Byte.SIZE * zeros));
    return at + Long.BYTES - zeros;
  }

  /** How many digits a word starts with. */
  static int countDigits(long word) {
    long values = word ^ EACH_BYTE * '0';
    long others = ((values & EACH_BYTE * 0x7F) + EACH_BYTE * (0x80 - 10) | values) & EACH_BYTE << 7;
    return Long.numberOfTrailingZeros(others) >>> 3;
  }

  /** The number in a word's first 1 to 8 bytes, which are digits. */
  static long valueOfDigits(long word, int count) {
    long digits = (word & EACH_BYTE * 0x0F) << (Long.SIZE - Byte.SIZE * count);
    long twos = (digits * 10 + (digits >>> 8)) & 0x00FF00FF00FF00FFL;
    long fours = (twos * 100 + (twos >>> 16)) & 0x0000FFFF0000FFFFL;
    return (fours * 10_000 + (fours >>> 32)) & 0xFFFFFFFFL;
  }

  static boolean isPlain(int character) {
    return character >= ' ' && character < 0x80 && character != '"' && character != '\\';
  }
}
