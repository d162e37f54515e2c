package dev.semel.rows;

import dev.semel.base.ByteReader;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Changes to the rows of one expiry bucket, compressed once by a primary and stored as they are by
 * every replica. The hashes of their keys lie beside the compressed payload, so a store can index a
 * block without opening it. {@link BlockWriter} makes blocks, and {@link BlockReader} opens them.
 *
 * <p>A change is a value or a tombstone. Within a bucket, a key's latest change holds. A row that
 * is deleted, or moves to another bucket, leaves a tombstone in the bucket that held it. So a key
 * has a value in at most one bucket that has not expired, and dropping a bucket uncovers nothing.
 *
 * @param op the entry that carried it
 * @param dictionary what the payload was compressed with, perhaps empty. Consecutive blocks share
 *     one array until it changes, which is rare.
 * @param bytes holds the hashes and the payload, and is never modified
 * @param keyCount how many changes it holds. A key may have several, and then repeats its hash.
 */
public record Block(
    long op,
    long bucket,
    RowHash rowHash,
    byte[] dictionary,
    byte[] bytes,
    int hashesOffset,
    int keyCount,
    int payloadOffset,
    int payloadLength) {
  private static final VarHandle SHORT =
      MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  /** Reads what {@link BlockWriter#seal} wrote. The reader must be over {@code bytes}. */
  public static Block readFrom(
      ByteReader in, byte[] bytes, long op, RowHash rowHash, byte[] dictionary) {
    long bucket = in.varint();
    int keyCount = in.varint32();
    int hashesOffset = in.skip((int) Math.min(Integer.MAX_VALUE, (long) keyCount * RowHash.BYTES));
    int length = in.varint32();
    return new Block(
        op, bucket, rowHash, dictionary, bytes, hashesOffset, keyCount, in.skip(length), length);
  }

  public long hash(int index) {
    int at = hashesOffset + index * RowHash.BYTES;
    return (long) (short) SHORT.get(bytes, at) << 48
        | Integer.toUnsignedLong((int) INT.get(bytes, at + Short.BYTES));
  }
}
