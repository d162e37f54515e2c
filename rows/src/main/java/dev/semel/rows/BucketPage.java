package dev.semel.rows;

import java.util.List;

/**
 * One page of {@link Rows#expiringRows}.
 *
 * @param bucket where the next page starts, which means the same in every store; or {@link #END}
 * @param position where in that bucket, which only this store can read
 */
public record BucketPage(List<Row> rows, long bucket, byte[] position) {
  public static final long END = Long.MAX_VALUE;

  /** Above every bucket. */
  public static final long FIRST = END - 1;

  public static BucketPage last(List<Row> rows) {
    return new BucketPage(rows, END, new byte[0]);
  }
}
