package dev.semel.engine.json.direct;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Finds, eight bytes at a time, how far a string is ASCII that JSON holds without an escape. */
final class PlainText {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long ONES = 0x0101010101010101L;
  private static final long TOP_BITS = 0x8080808080808080L;

  private PlainText() {}

  /** The index of the first byte that is not plain or is {@code stop}, or else the length. */
  static int end(byte[] text, int from, char stop) {
    int at = from;
    for (; at + Long.BYTES <= text.length; at += Long.BYTES) {
      long word = (long) LONGS.get(text, at);
      // A subtraction sets the top bit of a byte that was below what is subtracted. It may also
      // set that of a later byte, but only the first counts.
      long marks =
          (word
                  | word - ONES * ' '
                  | (word ^ ONES * '"') - ONES
                  | (word ^ ONES * '\\') - ONES
                  | (word ^ ONES * stop) - ONES)
              & TOP_BITS;
      if (marks != 0) {
        return at + Long.numberOfTrailingZeros(marks) / Byte.SIZE;
      }
    }
    while (at < text.length && isPlain(text[at]) && text[at] != stop) {
      at++;
    }
    return at;
  }

  static boolean isPlain(int c) {
    return c >= ' ' && c < 0x80 && c != '"' && c != '\\';
  }
}
