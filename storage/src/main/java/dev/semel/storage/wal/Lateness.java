package dev.semel.storage.wal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** Adds up how much longer the log's syncs take than they do on a disk with nothing else to do. */
final class Lateness {
  /** A sync may take this long, beside twice the quickest one, and not count. */
  private static final long GRACE_NANOS = MILLISECONDS.toNanos(5);

  /** The quickest sync is forgotten over about this many, in case the disk has become slower. */
  private static final int MEMORY_SYNCS = 4096;

  private double quickestNanos = Double.MAX_VALUE;
  private volatile long nanos;

  /** One thread at a time calls it. */
  @SuppressWarnings("NonAtomicVolatileUpdate")
  void onSync(long tookNanos) {
    quickestNanos =
        Math.min((double) Math.max(1, tookNanos), quickestNanos + quickestNanos / MEMORY_SYNCS);
    nanos += Math.max(0, tookNanos - 2 * (long) quickestNanos - GRACE_NANOS);
  }

  long nanos() {
    return nanos;
  }
}
