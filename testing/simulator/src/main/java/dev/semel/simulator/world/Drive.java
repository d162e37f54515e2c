package dev.semel.simulator.world;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The hardware under a machine's log and state store: how fast it is, and how it fails. */
public final class Drive {
  private static final long PLENTY_BYTES = 1L << 40;

  private final World world;
  private final long usualSyncNanos;
  private long extraNanos;
  private long stalledUntilNanos;
  private boolean nearlyFull;
  private boolean failing;
  private @Nullable FakeProcess lastFailed;
  private int callsUntilTrap;
  private @Nullable Runnable trap;

  public Drive(World world, long usualSyncNanos) {
    this.world = world;
    this.usualSyncNanos = usualSyncNanos;
  }

  /** How long a sync that starts now takes. */
  public long syncNanos() {
    long usual = world.prng().nextLong(usualSyncNanos / 2, 2 * usualSyncNanos);
    return Math.max(0, stalledUntilNanos - world.now()) + extraNanos + usual;
  }

  public void slowBy(long nanos) {
    extraNanos = nanos;
  }

  public void stall(long nanos) {
    stalledUntilNanos = Math.max(stalledUntilNanos, world.now() + nanos);
  }

  /** Whether the drive reports no free space. Writes still succeed. */
  public void setNearlyFull(boolean value) {
    nearlyFull = value;
  }

  public void setFailing(boolean value) {
    failing = value;
  }

  public boolean isFailing() {
    return failing;
  }

  /** Whether a write of this process has failed. The store may report that only at its next. */
  public boolean hasFailed(FakeProcess fakeProcess) {
    return fakeProcess.equals(lastFailed);
  }

  /** Runs {@code action} inside a later call that changes something, before that call acts. */
  public void setTrap(int calls, @Nullable Runnable action) {
    callsUntilTrap = calls;
    trap = action;
  }

  long freeBytes() {
    return nearlyFull ? 0 : PLENTY_BYTES;
  }

  /** Every call that changes something begins here. */
  void beginChange(FakeProcess fakeProcess) throws IOException {
    fakeProcess.checkAlive();
    Runnable action = trap;
    if (action != null && --callsUntilTrap <= 0) {
      trap = null;
      world.reached(Rare.KILLED_INSIDE_DISK_CALL);
      action.run();
      fakeProcess.checkAlive();
    }
    if (failing) {
      lastFailed = fakeProcess;
      throw new IOException("no space left on device");
    }
  }
}
