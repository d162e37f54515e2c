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
    for (int rest = number; rest >= 10; rest /= 10) {
      length++;
    }
    int at = length++;
    int rest = number;
    do {
      bytes[at--] = (byte) ('0' + rest % 10);
      rest /= 10;
    } while (rest > 0);
    return this;
  }

  void appendCharacter(byte character) {
    bytes[length++] = character;
  }

  byte[] toBytes() {
    return Arrays.copyOf(bytes, length);
  }
}
