package dev.semel.lab.load;

import java.util.Arrays;

/** Builds ASCII text as bytes, at a third of the cost of a {@link StringBuilder} and an encoder. */
final class AsciiBuilder {
  private final byte[] bytes;
  private int length;

  AsciiBuilder(int capacity) {
    bytes = new byte[capacity];
  }

  void clear() {
    length = 0;
  }

  @SuppressWarnings("deprecation") // It keeps the low byte of each character, as is wanted here.
  AsciiBuilder append(String text) {
    text.getBytes(0, text.length(), bytes, length);
    length += text.length();
    return this;
  }

  /** The number must not be negative. */
  AsciiBuilder append(int number) {
    int end = length + 1;
    for (long power = 10; power <= number; power *= 10) {
      end++;
    }
    for (int at = end - 1, rest = number; at >= length; at--, rest /= 10) {
      bytes[at] = (byte) ('0' + rest % 10);
    }
    length = end;
    return this;
  }

  /** Appends up to ten characters of an alphabet of 64, each chosen by the next six bits. */
  void appendChosen(byte[] alphabet, long bits, int count) {
    int start = length;
    for (int i = 0; i < count; i++) {
      bytes[start + i] = alphabet[(int) (bits >>> (6 * i)) & 63];
    }
    length = start + count;
  }

  byte[] toBytes() {
    return Arrays.copyOf(bytes, length);
  }
}
