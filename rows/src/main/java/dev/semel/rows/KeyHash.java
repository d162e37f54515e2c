package dev.semel.rows;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** A quick hash of a row's key, for tables and filters in memory. It is never stored. */
public final class KeyHash {
  private static final long ODD = 0x9E3779B97F4A7C15L;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private KeyHash() {}

  public static long of(byte[] array, int offset, int length, long salt) {
    long hash = mix(salt + length);
    int at = offset;
    int end = offset + length;
    for (; at + Long.BYTES <= end; at += Long.BYTES) {
      hash = mix(hash ^ (long) LONGS.get(array, at));
    }
    long tail = 0;
    for (; at < end; at++) {
      tail = tail << Byte.SIZE | (array[at] & 0xFF);
    }
    return mix(mix(hash ^ tail));
  }

  private static long mix(long value) {
    return value * ODD ^ Math.unsignedMultiplyHigh(value, ODD);
  }
}
