package dev.semel.rows;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The stored hash of a row's key: SipHash-1-3 under a group's secret, so that clients cannot choose
 * keys that collide. Two keys may still share a hash, so every look-up compares the key itself.
 *
 * <p>A hash has 48 bits: the highest 16 of a long and the lowest 32. The high ones depend only on
 * the key's <i>family</i>, which is one kind of row of one app key. An index that is sorted by hash
 * therefore lists an app key's records in one range.
 *
 * @param mask the bits that are kept. Tests clear most of them, to make keys collide.
 */
public record RowHash(long secret, long mask) {
  /** The bits of a hash that depend only on the key's family. */
  public static final long FAMILY_BITS = -1L << 48;

  /** How many bytes a hash takes beside a block. */
  public static final int BYTES = 6;

  /** For the rows that release 1.0.0 wrote, which every replica must hash alike with no secret. */
  public static final RowHash UNKEYED = new RowHash(0, -1);

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  public long of(byte[] key) {
    return of(key, 0, key.length);
  }

  public long of(byte[] array, int offset, int length) {
    int shared = familyLength(array, offset, length);
    long family = sipHash(secret, 0, array, offset, shared);
    long member = sipHash(secret, family, array, offset + shared, length - shared);
    return ((family & FAMILY_BITS) | member >>> Integer.SIZE) & mask;
  }

  /**
   * A family is a tag byte, two fields that each start with their length as a varint, and a kind
   * byte. A key that is too short for that is a family of its own.
   */
  static int familyLength(byte[] array, int offset, int length) {
    long at = 1;
    for (int field = 0; field < 2; field++) {
      long fieldLength = 0;
      for (int shift = 0; at < length && shift < Integer.SIZE; shift += 7) {
        byte next = array[offset + (int) at++];
        fieldLength |= (next & 0x7FL) << shift;
        if (next >= 0) {
          break;
        }
      }
      at += fieldLength;
    }
    return (int) Math.min(at + 1, length);
  }

  static long sipHash(long key0, long key1, byte[] array, int offset, int length) {
    long v0 = key0 ^ 0x736f6d6570736575L;
    long v1 = key1 ^ 0x646f72616e646f6dL;
    long v2 = key0 ^ 0x6c7967656e657261L;
    long v3 = key1 ^ 0x7465646279746573L;
    int words = length / Long.BYTES;
    // One round for each whole word, one for the rest and the length, and three to finish.
    for (int round = 0; round < words + 4; round++) {
      long word = 0;
      if (round < words) {
        word = (long) LONGS.get(array, offset + round * Long.BYTES);
      } else if (round == words) {
        for (int at = length - 1; at >= words * Long.BYTES; at--) {
          word = word << Byte.SIZE | (array[offset + at] & 0xFF);
        }
        word |= (long) length << 56;
      } else if (round == words + 1) {
        v2 ^= 0xFF;
      }
      v3 ^= word;
      v0 += v1;
      v2 += v3;
      v1 = Long.rotateLeft(v1, 13) ^ v0;
      v3 = Long.rotateLeft(v3, 16) ^ v2;
      v0 = Long.rotateLeft(v0, 32) + v3;
      v2 += v1;
      v1 = Long.rotateLeft(v1, 17) ^ v2;
      v3 = Long.rotateLeft(v3, 21) ^ v0;
      v2 = Long.rotateLeft(v2, 32);
      v0 ^= word;
    }
    return v0 ^ v1 ^ v2 ^ v3;
  }
}
