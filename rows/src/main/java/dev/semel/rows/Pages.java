package dev.semel.rows;

import dev.semel.base.Invariant;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Changes packed end to end in large arrays. An address names a page and an offset in it. */
final class Pages {
  /** The value length of a delete. */
  static final int DELETED = -1;

  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  // The offsets of a record's fields. The value follows the key.
  private static final int KEY_LENGTH = 0;
  private static final int VALUE_LENGTH = 4;
  private static final int BUCKET = 8;
  private static final int REPLACES = 16;
  private static final int KEY = 24;

  /** Records start at multiples of this, so that an address fits an int. */
  private static final int UNIT = 8;

  private static final int OFFSET_BITS = 17;
  private static final int MOST_PAGES = 1 << (Integer.SIZE - 1 - OFFSET_BITS);
  private static final int SMALLEST_PAGE = 256;

  /** Few and large, so that the collector has little to trace. */
  private static final int LARGE_PAGE = (UNIT << OFFSET_BITS) - 64;

  private byte[][] pages = new byte[0][];
  private byte[] last = new byte[0];
  private int used;
  private long bytes;

  long bytes() {
    return bytes;
  }

  long append(
      byte[] key, byte[] source, int valueOffset, int valueLength, long bucket, long replaces) {
    int length = Math.ceilDiv(KEY + key.length + Math.max(0, valueLength), UNIT) * UNIT;
    if (length > last.length - used) {
      Invariant.check(pages.length < MOST_PAGES, "a table of changes stays below 16 GB");
      int size = bytes < LARGE_PAGE / 16 ? (int) bytes + SMALLEST_PAGE : LARGE_PAGE;
      last = new byte[Math.max(length, size)];
      pages = Arrays.copyOf(pages, pages.length + 1);
      pages[pages.length - 1] = last;
      bytes += last.length;
      used = 0;
    }
    int at = used;
    used += length;
    INT.set(last, at + KEY_LENGTH, key.length);
    INT.set(last, at + VALUE_LENGTH, valueLength);
    LONG.set(last, at + BUCKET, bucket);
    LONG.set(last, at + REPLACES, replaces);
    System.arraycopy(key, 0, last, at + KEY, key.length);
    System.arraycopy(source, valueOffset, last, at + KEY + key.length, Math.max(0, valueLength));
    return (long) (pages.length - 1) << OFFSET_BITS | at / UNIT;
  }

  /** Gives a change another value of the same length. */
  void overwrite(long address, byte[] source, int valueOffset, long bucket) {
    int start = keyStart(address) + keyLength(address);
    LONG.set(page(address), offset(address) + BUCKET, bucket);
    System.arraycopy(source, valueOffset, page(address), start, Math.max(0, valueLength(address)));
  }

  Change read(long address) {
    return read(address, key(address));
  }

  byte[] key(long address) {
    int start = keyStart(address);
    return Arrays.copyOfRange(page(address), start, start + keyLength(address));
  }

  Change read(long address, byte[] key) {
    int start = keyStart(address) + key.length;
    byte[] value =
        isDelete(address)
            ? null
            : Arrays.copyOfRange(page(address), start, start + valueLength(address));
    return new Change(key, value, bucket(address), replaces(address));
  }

  boolean isDelete(long address) {
    return valueLength(address) == DELETED;
  }

  long bucket(long address) {
    return (long) LONG.get(page(address), offset(address) + BUCKET);
  }

  long replaces(long address) {
    return (long) LONG.get(page(address), offset(address) + REPLACES);
  }

  int keyLength(long address) {
    return (int) INT.get(page(address), offset(address) + KEY_LENGTH);
  }

  int valueLength(long address) {
    return (int) INT.get(page(address), offset(address) + VALUE_LENGTH);
  }

  void copyKey(long address, ByteBuffer to) {
    to.put(page(address), keyStart(address), keyLength(address));
  }

  void copyValue(long address, ByteBuffer to) {
    to.put(page(address), keyStart(address) + keyLength(address), valueLength(address));
  }

  long hashKey(long address, long salt) {
    return KeyHash.of(page(address), keyStart(address), keyLength(address), salt);
  }

  boolean hasKey(long address, byte[] key) {
    int start = keyStart(address);
    return Arrays.equals(page(address), start, start + keyLength(address), key, 0, key.length);
  }

  int compareKeys(long a, long b) {
    return Arrays.compareUnsigned(
        page(a),
        keyStart(a),
        keyStart(a) + keyLength(a),
        page(b),
        keyStart(b),
        keyStart(b) + keyLength(b));
  }

  /** Eight bytes of a key from {@code depth} on, padded with zeros. */
  long digit(long address, int depth) {
    byte[] page = page(address);
    int start = keyStart(address) + depth;
    int left = keyLength(address) - depth;
    if (left >= Long.BYTES) {
      return (long) LONG.get(page, start);
    }
    long digit = 0;
    for (int i = 0; i < Long.BYTES; i++) {
      digit = digit << Byte.SIZE | (i < left ? page[start + i] & 0xFF : 0);
    }
    return digit;
  }

  private byte[] page(long address) {
    return pages[(int) address >>> OFFSET_BITS];
  }

  private static int offset(long address) {
    return ((int) address & (1 << OFFSET_BITS) - 1) * UNIT;
  }

  private static int keyStart(long address) {
    return offset(address) + KEY;
  }
}
