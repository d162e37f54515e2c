package dev.semel.host;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.semel.engine.Inheritance;
import dev.semel.vsr.ReplicaLog;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps a replica's {@link Inheritance} up to date for as long as it expects to start a term. */
final class Understudy {
  private static final long PATIENCE_NANOS = SECONDS.toNanos(1);

  private final Supplier<Inheritance> fresh;
  private final RunClock clock;
  private @Nullable Inheritance inheritance;

  /** The last entry that the inheritance was given. */
  private long op;

  private long expectedUntilNanos;

  Understudy(Supplier<Inheritance> fresh, RunClock clock) {
    this.fresh = fresh;
    this.clock = clock;
  }

  /** A term is likely to start soon. Returns whether the log has been folded up to lately. */
  boolean expect(ReplicaLog log) {
    expectedUntilNanos = clock.nanos() + PATIENCE_NANOS;
    return follow(log, log.commit()).isNearlyFolded();
  }

  void tick(ReplicaLog log) {
    if (inheritance != null && clock.nanos() < expectedUntilNanos) {
      follow(log, log.commit());
    } else {
      dismiss();
    }
  }

  /** For a term that starts now, and so has committed the whole log. */
  Inheritance take(ReplicaLog log) {
    Inheritance whole = follow(log, log.lastOp());
    inheritance = null;
    return whole;
  }

  void dismiss() {
    if (inheritance != null) {
      inheritance.abandon();
      inheritance = null;
    }
  }

  private Inheritance follow(ReplicaLog log, long throughOp) {
    if (inheritance == null || op < log.checkpoint().op()) {
      dismiss(); // A snapshot or a checkpoint may have overtaken it.
      inheritance = fresh.get();
      op = log.checkpoint().op();
    }
    inheritance.add(log.between(op, throughOp));
    op = throughOp;
    return inheritance;
  }
}
