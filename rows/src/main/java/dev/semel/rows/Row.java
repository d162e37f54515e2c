package dev.semel.rows;

/**
 * One stored value of a group. Keys sort as unsigned bytes.
 *
 * @param bucket {@link #PERMANENT}, or the group time in seconds at which the row may be dropped.
 *     The engine rounds these times, so that a group has rows in only a few buckets at once.
 */
public record Row(byte[] key, byte[] value, long bucket) {
  public static final long PERMANENT = 0;

  public static boolean expiresBy(long bucket, long seconds) {
    return bucket != PERMANENT && bucket <= seconds;
  }
}
