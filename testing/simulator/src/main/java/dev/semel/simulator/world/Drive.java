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
  private long freeBytes = PLENTY_BYTES;
  private boolean filled;
  private boolean flaky;
  private boolean lastReadFailed;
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

  /** Another program takes all of the drive but this much. A write that needs more then fails. */
  public void fill(long leftBytes) {
    freeBytes = leftBytes;
    filled = true;
  }

  public void makeRoom() {
    freeBytes = PLENTY_BYTES;
    filled = false;
  }

  /** Whether reads fail now and then. No two in a row do, so no data is lost. */
  public void setFlaky(boolean value) {
    flaky = value;
  }

  public void setFailing(boolean value) {
    failing = value;
  }

  /** Whether a write may fail. */
  public boolean isFailing() {
    return failing || filled;
  }

  /** Whether an error comes from a failed write or a bad sector, perhaps long afterwards. */
  public static boolean caused(Throwable error) {
    return Stream.iterate(error, Objects::nonNull, Throwable::getCause)
        .anyMatch(Failure.class::isInstance);
  }

  /** Runs {@code action} inside a later call that changes something, before that call acts. */
  public void setTrap(int calls, @Nullable Runnable action) {
    callsUntilTrap = calls;
    trap = action;
  }

  public long freeBytes() {
    return freeBytes;
  }

  /** Takes space, or gives it back if {@code bytes} is negative. */
  void take(long bytes) throws IOException {
    if (bytes > freeBytes) {
      world.reached(Rare.WRITE_FOUND_DISK_FULL);
      throw new Failure("no space left on device");
    }
    if (filled && bytes < 0) {
      world.reached(Rare.SPACE_FREED_ON_FULL_DISK);
    }
    freeBytes -= bytes;
  }

  /** Every read begins here. */
  void beginRead(boolean ofBadSector) throws IOException {
    lastReadFailed = flaky && !lastReadFailed && world.prng().chance(0.3);
    if (ofBadSector || lastReadFailed) {
      world.reached(ofBadSector ? Rare.BAD_SECTOR_READ : Rare.READ_FAILED_ONCE);
      throw ofBadSector ? new Failure("input/output error") : new IOException("a read failed once");
    }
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
      throw new Failure("input/output error");
    }
  }

  private static final class Failure extends IOException {
    private static final long serialVersionUID = 1;

    Failure(String message) {
      super(message);
    }
  }
}
