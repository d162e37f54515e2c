package dev.semel.primary.report;

import dev.semel.api.ReservedNames;
import dev.semel.format.AppKey;
import dev.semel.rows.Change;
import dev.semel.rows.Row;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A record as it was at one op.
 *
 * @param value null if it was deleted
 * @param expiresMillis the earliest wall time at which it may expire, or 0 if it has no lifetime
 */
public record RecordReport(long op, byte[] rowKey, byte @Nullable [] value, long expiresMillis) {
  /** {@code clockZeroMillis} is the wall time less the group's clock. */
  public static RecordReport of(long op, Change row, long clockZeroMillis) {
    boolean expires = row.value() != null && row.bucket() != Row.PERMANENT;
    return new RecordReport(
        op, row.key(), row.value(), expires ? clockZeroMillis + 1000 * row.bucket() : 0);
  }

  /** Such a line quotes services' answers. Other records are as the application wrote them. */
  public boolean isOfHistory() {
    return AppKey.nameOf(rowKey).startsWith(ReservedNames.HISTORY);
  }

  /** Passes a history's line through a function that hides secrets. */
  public RecordReport masked(UnaryOperator<byte[]> mask) {
    return value == null || !isOfHistory()
        ? this
        : new RecordReport(op, rowKey, mask.apply(value), expiresMillis);
  }
}
