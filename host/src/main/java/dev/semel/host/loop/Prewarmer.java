package dev.semel.host.loop;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.semel.engine.RecoveredState;
import dev.semel.vsr.state.ReplicaLog;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a replica's {@link RecoveredState} up to date while the replica expects to become primary,
 * so that little of the log is left to apply when it does.
 */
final class Prewarmer {
  private static final long PATIENCE_NANOS = SECONDS.toNanos(1);

  private final Supplier<RecoveredState> fresh;
  private final LongSupplier clock;
  private @Nullable RecoveredState recovered;

  /** The last op that was added to {@code recovered}. */
  private long op;

  private long expectedUntilNanos;

  Prewarmer(Supplier<RecoveredState> fresh, LongSupplier clock) {
    this.fresh = fresh;
    this.clock = clock;
  }

  /**
   * Notes that this replica is likely to become primary soon. Returns whether nearly all of the
   * committed log has been applied.
   */
  boolean expect(ReplicaLog log) {
    expectedUntilNanos = clock.getAsLong() + PATIENCE_NANOS;
    return follow(log, log.commit()).isNearlyApplied();
  }

  void tick(ReplicaLog log) {
    if (recovered != null && clock.getAsLong() < expectedUntilNanos) {
      follow(log, log.commit());
    } else {
      dismiss();
    }
  }

  /** Returns the state for a primary that starts now, and so has committed its whole log. */
  RecoveredState take(ReplicaLog log) {
    RecoveredState whole = follow(log, log.lastOp());
    recovered = null;
    return whole;
  }

  void dismiss() {
    if (recovered != null) {
      recovered.abandon();
      recovered = null;
    }
  }

  private RecoveredState follow(ReplicaLog log, long throughOp) {
    if (recovered == null || op < log.checkpoint().op()) {
      dismiss(); // A snapshot or a checkpoint may have overtaken it.
      recovered = fresh.get();
      op = log.checkpoint().op();
    }
    recovered.add(log.between(op, throughOp));
    op = throughOp;
    return recovered;
  }
}
