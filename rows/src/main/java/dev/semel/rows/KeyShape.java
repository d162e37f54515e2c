package dev.semel.rows;

/**
 * Sorts keys into 64 classes, by their kind and the length of their name. An application keeps few
 * sorts of row for ever, so one word mostly shows that a table of those lacks a key, with no miss
 * of the cache. It is never stored.
 */
public final class KeyShape {
  /** Keeps the usual kinds apart for names of the usual lengths. */
  private static final int KIND_STEP = 3;

  private KeyShape() {}

  public static long bitOf(byte[] key) {
    return bitOf(key, 0, key.length);
  }

  public static long bitOf(byte[] array, int offset, int length) {
    int family = RowHash.familyLength(array, offset, length);
    int kind = family == 0 ? 0 : array[offset + family - 1];
    return 1L << (KIND_STEP * kind + length - family);
  }
}
