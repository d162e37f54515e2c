package dev.semel.engine.expiry;

import dev.semel.engine.entry.EffectRow;
import dev.semel.engine.state.DecisionLog;
import dev.semel.engine.state.GroupClock;
import dev.semel.engine.state.PendingState;
import dev.semel.engine.state.ViewContext;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Says how far records may expire. An effect with a handler holds the horizon at the time of its
 * command. When that has lasted long, a {@link TtlExtender} saves what such effects may need, and
 * the horizon passes them.
 */
public final class ExpiryWatermark {
  private static final long STEP_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long LONGEST_HOLD_SECONDS = TimeUnit.HOURS.toSeconds(1);

  private final ViewContext view;
  private final DecisionLog log;
  private final GroupClock clock;
  private final PendingState pending;
  private final LongSupplier heldAtSeconds;
  private final long holdSeconds;

  private @Nullable TtlExtender extender;
  private long renewedThroughSeconds;
  private long checkpointOp;
  private long dueNanos;

  public ExpiryWatermark(
      ViewContext view,
      DecisionLog log,
      GroupClock clock,
      PendingState pending,
      LongSupplier heldAtSeconds) {
    this.view = view;
    this.log = log;
    this.clock = clock;
    this.pending = pending;
    this.heldAtSeconds = heldAtSeconds;
    this.holdSeconds =
        Math.clamp(view.limits().idempotencyRetention().toSeconds(), 1, LONGEST_HOLD_SECONDS);
    this.dueNanos = view.ports().nanos();
  }

  public void onCheckpoint(long op) {
    checkpointOp = op;
  }

  public void onClosed(EffectRow effect) {
    if (extender != null && !extender.tryInclude(effect)) {
      extender = null; // The backlog is draining faster than it could be renewed.
    }
  }

  public void tick(long nowNanos) {
    if (extender != null && extender.advance(checkpointOp, nowNanos)) {
      renewedThroughSeconds = extender.throughSeconds();
      extender = null;
    }
    if (nowNanos - dueNanos >= 0) {
      dueNanos = nowNanos + STEP_NANOS;
      step(Math.max(renewedThroughSeconds, heldAtSeconds.getAsLong()));
    }
  }

  private void step(long limitSeconds) {
    clock.allowWatermark(limitSeconds);
    long overdueSeconds = clock.seconds() - holdSeconds;
    if (extender != null && limitSeconds >= extender.throughSeconds()) {
      extender = null;
    } else if (extender == null
        && limitSeconds < overdueSeconds
        && !clock.hasExpired(overdueSeconds)) {
      // It stops short of the present, so that it leaves the keys of ordinary traffic alone.
      extender = new TtlExtender(view, log, clock, pending, clock.seconds() - holdSeconds / 2);
    }
  }
}
