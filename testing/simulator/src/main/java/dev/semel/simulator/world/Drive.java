package dev.semel.simulator.world;

import java.io.IOException;
import java.util.Objects;
import java.util.stream.Stream;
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

  /** Whether an error comes from a failed write. The store may report one long afterwards. */
  public static boolean caused(Throwable error) {
    return Stream.iterate(error, Objects::nonNull, Throwable::getCause)
        .anyMatch(WriteFailure.class::isInstance);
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
      throw new WriteFailure();
    }
  }

  private static final class WriteFailure extends IOException {
    private static final long serialVersionUID = 1;

    WriteFailure() {
      super("no space left on device");
    }
  }
}
