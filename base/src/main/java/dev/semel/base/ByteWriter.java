package dev.semel.base;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.BiConsumer;

/** Builds the binary formats, big-endian, in an array that grows. {@link ByteReader} reads them. */
public final class ByteWriter {
  static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private byte[] array;
  private int size;

  public ByteWriter() {
    this(64);
  }

  public ByteWriter(int capacity) {
    array = new byte[capacity];
  }

  public ByteWriter int8(int value) {
    reserve(1);
    array[size++] = (byte) value;
    return this;
  }

  public ByteWriter bool(boolean value) {
    return int8(value ? 1 : 0);
  }

  public ByteWriter int32(int value) {
    reserve(Integer.BYTES);
    INT.set(array, size, value);
    size += Integer.BYTES;
    return this;
  }

  public ByteWriter int64(long value) {
    reserve(Long.BYTES);
    LONG.set(array, size, value);
    size += Long.BYTES;
    return this;
  }

  /** Seven bits a byte, low bits first. A negative value takes ten bytes. */
  public ByteWriter varint(long value) {
    if ((value & ~0x7FL) == 0) {
      return int8((int) value);
    }
    reserve(varintBytes(value));
    long rest = value;
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      array[size++] = (byte) (rest | 0x80);
    }
    array[size++] = (byte) rest;
    return this;
  }

  public static int varintBytes(long value) {
    return (Long.SIZE + 6 - Long.numberOfLeadingZeros(value | 1)) / 7;
  }

  /** The length, then the bytes. */
  public ByteWriter bytes(byte[] value) {
    return varint(value.length).raw(value, 0, value.length);
  }

  public ByteWriter text(String value) {
    int start = size;
    int length = value.length();
    varint(length).reserve(length);
    byte[] to = array;
    int at = size;
    int allBits = 0;
    for (int i = 0; i < length; i++) {
      char next = value.charAt(i);
      allBits |= next;
      to[at + i] = (byte) next;
    }
    // Most text is ASCII, which thus needs no array of its own.
    boolean isAscii = allBits < 0x80;
    size = isAscii ? size + length : start;
    return isAscii ? this : bytes(value.getBytes(UTF_8));
  }

  /** A number that is not negative, as decimal digits. */
  public ByteWriter decimal(long value) {
    int digits = 1;
    for (long rest = value / 10; rest > 0; rest /= 10) {
      digits++;
    }
    reserve(digits);
    size += digits;
    long rest = value;
    for (int at = size - 1; at >= size - digits; at--, rest /= 10) {
      array[at] = (byte) ('0' + rest % 10);
    }
    return this;
  }

  /** The bytes alone. */
  public ByteWriter raw(byte[] source) {
    return raw(source, 0, source.length);
  }

  public ByteWriter raw(byte[] source, int offset, int length) {
    reserve(length);
    System.arraycopy(source, offset, array, size, length);
    size += length;
    return this;
  }

  /** The count, then each item. */
  public <T> ByteWriter list(Collection<T> items, BiConsumer<T, ByteWriter> writeItem) {
    varint(items.size());
    for (T item : items) {
      writeItem.accept(item, this);
    }
    return this;
  }

  public int size() {
    return size;
  }

  /**
   * Forgets everything after the first {@code newSize} bytes. Until the next write, it can undo
   * that.
   */
  public void truncate(int newSize) {
    size = newSize;
  }

  /** The live array, valid up to {@link #size} and until the next write. */
  public byte[] array() {
    return array;
  }

  public byte[] toArray() {
    return Arrays.copyOf(array, size);
  }

  private void reserve(int length) {
    if (length > array.length - size) {
      array = Arrays.copyOf(array, Math.max(2 * array.length, size + length));
    }
  }
}
