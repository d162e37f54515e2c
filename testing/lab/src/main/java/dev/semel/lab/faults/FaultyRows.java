package dev.semel.lab.faults;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import dev.semel.rows.BucketPage;
import dev.semel.rows.KeyPage;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One group's stored rows, each of which may have to come from a slow disk. */
record FaultyRows(Rows real, FaultInjector injector) implements Rows {
  @Override
  public @Nullable Row peek(byte[] key) {
    Row row = real.peek(key);
    // A filter in memory still says that a row is absent.
    return row != null && injector.faults().readMicros > 0 ? NOT_IN_MEMORY : row;
  }

  @Override
  public @Nullable Row get(byte[] key) {
    long micros = injector.faults().readMicros;
    if (micros > 0) {
      injector.count(FaultCounts.SLOW_READS, 1);
      LockSupport.parkNanos(MICROSECONDS.toNanos(micros));
    }
    return real.get(key);
  }

  @Override
  public boolean mayHoldVersion1Rows() {
    return real.mayHoldVersion1Rows();
  }

  @Override
  public List<Row> scan(byte[] from, byte[] until, int limit) {
    return real.scan(from, until, limit);
  }

  @Override
  public BucketPage expiringRows(long bucket, byte[] position, Predicate<byte[]> wanted) {
    return real.expiringRows(bucket, position, wanted);
  }

  @Override
  public KeyPage expiringKeys(
      byte[] family, long throughSeconds, byte @Nullable [] cursor, int limit) {
    return real.expiringKeys(family, throughSeconds, cursor, limit);
  }
}
