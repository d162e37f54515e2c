package dev.semel.rows;

import java.util.Arrays;

/**
 * One stored value of a group. Keys sort as unsigned bytes.
 *
 * @param bucket {@link #PERMANENT}, or the group time in seconds at which the row may be dropped.
 *     The engine rounds these times, so that a group has rows in only a few buckets at once.
 */
public record Row(byte[] key, byte[] value, long bucket) {
  public static final long PERMANENT = 0;

  /** The first byte of the keys of applications' rows. */
  public static final byte APPLICATION = 2;

  public static boolean expiresBy(long bucket, long seconds) {
    return bucket != PERMANENT && bucket <= seconds;
  }

  /** Whether it is a key of an application's row. */
  public static boolean isOfApplication(byte[] key) {
    return key.length > 0 && key[0] == APPLICATION;
  }

  /** The key of the one large permanent row that every checkpoint replaces. */
  public static byte[] transientKey() {
    return new byte[] {0, 1};
  }

  public static boolean isTransient(byte[] key) {
    return Arrays.equals(key, transientKey());
  }
}
