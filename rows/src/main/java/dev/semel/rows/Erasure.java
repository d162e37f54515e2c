package dev.semel.rows;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import java.util.List;

/**
 * Asks each store to rid its files of the old values of one {@linkplain RowHash family} of rows,
 * and of all of the group's old permanent rows. It is an empty permanent row, which a store deletes
 * by itself when it has done so. A snapshot therefore carries it exactly if it may carry those
 * bytes.
 *
 * @param family what the family's keys start with
 */
public record Erasure(long wallMillis, byte[] family) {
  /** The second byte of such a row's key. */
  public static final int TABLE = 38;

  private static final int SYSTEM = 3;

  /** No row's key starts so. Its erasure covers only permanent rows, as those of effects are. */
  public static byte[] noFamily() {
    return new byte[] {(byte) 0xFF};
  }

  /** The group's oldest ones. It may wait for a disk. */
  public static List<Erasure> oldestIn(Rows rows, int limit) {
    return rows.scan(new byte[] {SYSTEM, TABLE}, new byte[] {SYSTEM, TABLE + 1}, limit).stream()
        .map(row -> new ByteReader(row.key(), 2, row.key().length - 2))
        .map(in -> new Erasure(in.int64(), in.bytes()))
        .toList();
  }

  public static boolean isRowKey(byte[] key) {
    return key.length > 1 && key[0] == SYSTEM && key[1] == TABLE;
  }

  public byte[] rowKey() {
    return new ByteWriter().int8(SYSTEM).int8(TABLE).int64(wallMillis).bytes(family).toArray();
  }
}
