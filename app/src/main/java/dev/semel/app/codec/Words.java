package dev.semel.app.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Handles JSON eight bytes at a time. The first byte is a word's lowest. */
final class Words {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long EACH_BYTE = 0x0101010101010101L;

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

  static boolean isPlain(int character) {
    return character >= ' ' && character < 0x80 && character != '"' && character != '\\';
  }
}
