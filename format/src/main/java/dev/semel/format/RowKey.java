package dev.semel.format;

import dev.semel.rows.Row;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** A row's key as a value, for maps; and the layout of a group's keys, by their first byte. */
public final class RowKey implements Comparable<RowKey> {
  static final byte METADATA = 0;
  public static final byte EFFECT = 1;
  public static final byte APP_KEY = Row.APPLICATION;
  public static final byte SYSTEM = 3;

  private static final int EFFECT_LENGTH = 1 + Integer.BYTES + Long.BYTES;

  private final byte[] bytes;
  private final int hash;

  public RowKey(byte[] bytes) {
    this.bytes = bytes;
    this.hash = Arrays.hashCode(bytes);
  }

  public static byte[] ofMetadata() {
    return new byte[] {METADATA};
  }

  public static byte[] ofRecentEffects() {
    return Row.transientKey();
  }

  /** A destination's effects sort by sequence. */
  public static byte[] ofEffect(int destination, long sequence) {
    return ByteBuffer.allocate(EFFECT_LENGTH)
        .put(EFFECT)
        .putInt(destination)
        .putLong(sequence)
        .array();
  }

  /** A page's key is that of its last effect, and a zero byte. */
  public static byte[] ofPage(int destination, long lastSequence) {
    return after(ofEffect(destination, lastSequence));
  }

  public static boolean isPage(byte[] key) {
    return key.length == EFFECT_LENGTH + 1 && key[0] == EFFECT;
  }

  public static int destinationOf(byte[] effectKey) {
    return ByteBuffer.wrap(effectKey).getInt(1);
  }

  public static long sequenceOf(byte[] effectKey) {
    return ByteBuffer.wrap(effectKey).getLong(1 + Integer.BYTES);
  }

  /** The least key above this one. */
  public static byte[] after(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  /** The least key above all that start with this prefix. */
  public static byte[] afterAll(byte[] prefix) {
    int length = prefix.length;
    while (prefix[length - 1] == (byte) 0xFF) {
      length--;
    }
    byte[] end = Arrays.copyOf(prefix, length);
    end[length - 1]++;
    return end;
  }

  public boolean startsWith(byte[] prefix) {
    return Arrays.equals(bytes, 0, Math.min(bytes.length, prefix.length), prefix, 0, prefix.length);
  }

  /** Never modified. */
  public byte[] bytes() {
    return bytes;
  }

  @Override
  public int compareTo(RowKey other) {
    return Arrays.compareUnsigned(bytes, other.bytes);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof RowKey key && hash == key.hash && Arrays.equals(bytes, key.bytes);
  }

  @Override
  public int hashCode() {
    return hash;
  }
}
