package dev.semel.lab.faults;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import dev.semel.engine.store.Row;
import dev.semel.engine.store.Rows;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** One group's stored rows, each of which may have to come from a slow disk. */
record FaultyRows(Rows real, Saboteur saboteur) implements Rows {
  @Override
  public @Nullable Row peek(byte[] key) {
    Row row = real.peek(key);
    // A filter in memory still says that a row is absent.
    return row != null && saboteur.faults().readMicros > 0 ? NOT_IN_MEMORY : row;
  }

  @Override
  public @Nullable Row get(byte[] key) {
    long micros = saboteur.faults().readMicros;
    if (micros > 0) {
      saboteur.count(Toll.SLOW_READS, 1);
      LockSupport.parkNanos(MICROSECONDS.toNanos(micros));
    }
    return real.get(key);
  }

  @Override
  public List<Row> scan(byte[] from, byte[] until, int limit) {
    return real.scan(from, until, limit);
  }

  @Override
  public List<byte[]> expiringKeys(byte[] from, byte[] until, long throughSeconds, int limit) {
    return real.expiringKeys(from, until, throughSeconds, limit);
  }
}
