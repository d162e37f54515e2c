package dev.semel.http.server;

/**
 * One event loop's part of a server's memory for requests and responses. Only that loop uses it, so
 * counting a request costs no atomic operation.
 *
 * <p>A connection may hold no more than is still free, so one client can take half of the memory at
 * most. Clients that come one after another could still take nearly all of it, and keep it. So a
 * quarter is reserved for small requests that are answered promptly.
 */
final class LoopBudget {
  private final long limitBytes;
  private long usedBytes;
  private boolean ranShort;
  private long tick;

  LoopBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Whether a connection may hold this much in all. */
  boolean admits(long connectionBytes, boolean mayUseReserve) {
    long reserve = mayUseReserve ? 0 : limitBytes / 4;
    boolean fits = connectionBytes <= freeBytes() - reserve;
    ranShort |= !fits;
    return fits;
  }

  long freeBytes() {
    return limitBytes - usedBytes;
  }

  /** Counts bytes as used, or as free again if the number is negative. */
  void add(long bytes) {
    usedBytes += bytes;
  }

  /** A coarse clock, which saves reading the real one for each request. */
  long tick() {
    return tick;
  }

  /** Advances the clock, and says whether anything was refused during the last tick. */
  boolean advance() {
    tick++;
    boolean result = ranShort;
    ranShort = false;
    return result;
  }
}
