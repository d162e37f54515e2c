package dev.semel.base;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** Reads what {@link ByteWriter} wrote. Any other input ends in {@link Malformed}. */
public final class ByteReader {
  private final byte[] array;
  private final int end;
  private int position;

  public ByteReader(byte[] array) {
    this(array, 0, array.length);
  }

  public ByteReader(byte[] array, int offset, int length) {
    this.array = array;
    this.position = offset;
    this.end = offset + length;
  }

  /** An unsigned byte. */
  public int int8() {
    return array[skip(1)] & 0xFF;
  }

  public boolean bool() {
    return int8() != 0;
  }

  public int int32() {
    return (int) ByteWriter.INT.get(array, skip(Integer.BYTES));
  }

  public long int64() {
    return (long) ByteWriter.LONG.get(array, skip(Long.BYTES));
  }

  public long varint() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = int8();
      value |= (long) (next & 0x7F) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw new Malformed("a number is longer than 64 bits");
  }

  /** A varint that must fit an int and not be negative: a length, a count or an index. */
  public int varint32() {
    long value = varint();
    if (value < 0 || value > Integer.MAX_VALUE) {
      throw new Malformed("a number is out of range: " + value);
    }
    return (int) value;
  }

  /** The choice whose index is the next byte. */
  public <T> T oneOf(T[] choices) {
    int index = int8();
    if (index >= choices.length) {
      throw new Malformed("unknown tag " + index);
    }
    return choices[index];
  }

  public byte[] bytes() {
    int start = skip(varint32());
    return Arrays.copyOfRange(array, start, position);
  }

  public String text() {
    int start = skip(varint32());
    return new String(array, start, position - start, UTF_8);
  }

  public <T> List<T> list(Function<ByteReader, T> readItem) {
    int count = varint32();
    if (count > end - position) {
      throw new Malformed("a list is longer than its input");
    }
    List<T> items = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      items.add(readItem.apply(this));
    }
    return items;
  }

  /** Passes over {@code length} bytes and returns the offset of the first. */
  public int skip(int length) {
    if (length < 0 || length > end - position) {
      throw new Malformed("the input ends early");
    }
    position += length;
    return position - length;
  }

  public int position() {
    return position;
  }

  public boolean hasMore() {
    return position < end;
  }

  /** The input is not in the format that the caller expects. */
  public static final class Malformed extends RuntimeException {
    private static final long serialVersionUID = 1;

    public Malformed(String why) {
      super(why);
    }
  }
}
