package dev.semel.primary.port;

import java.time.Duration;

/**
 * The engine's bounds. Those that count waiting work hold for each group, so that a hot key cannot
 * cost another group's clients a refusal.
 *
 * @param idempotencyRetention the least time for which a command's answer is kept
 * @param waitingRequests the most requests that wait for the disk, a commit or the view to open
 * @param uncommittedBytes the log that may await a majority before commands are refused
 * @param window the open effects of a destination kept in memory; the others spill to the store
 * @param memoryBytes for the rows, effects, outcomes and answers of all the node's primaries
 * @param cacheBytes the part of that for stored rows that were used lately
 * @param hashMask the bits that a new group keeps of its keys' hashes; fewer than all only in tests
 * @param timerQuota the timers beyond which clients' commands may add no more
 * @param stableNames whether a run that is made again after a restore is declared to use the same
 *     paths, messages' targets and timers' names. If so, its keyed calls need no operator. It is
 *     off because a false declaration lets them act twice, and no node can check it: see
 *     journal/decisions/restore/action-keys.md.
 */
public record Limits(
    Duration idempotencyRetention,
    int waitingRequests,
    long uncommittedBytes,
    int window,
    long memoryBytes,
    long cacheBytes,
    long hashMask,
    long timerQuota,
    boolean stableNames) {
  public static final Limits DEFAULT =
      new Limits(
          Duration.ofDays(7), 8192, 8 << 20, 16_384, 1 << 30, 320 << 20, -1, 10_000_000, false);

  public Limits withIdempotencyRetention(Duration retention) {
    return new Limits(
        retention,
        waitingRequests,
        uncommittedBytes,
        window,
        memoryBytes,
        cacheBytes,
        hashMask,
        timerQuota,
        stableNames);
  }

  public Limits withTimerQuota(long quota) {
    return new Limits(
        idempotencyRetention,
        waitingRequests,
        uncommittedBytes,
        window,
        memoryBytes,
        cacheBytes,
        hashMask,
        quota,
        stableNames);
  }

  public Limits withStableNames(boolean stable) {
    return new Limits(
        idempotencyRetention,
        waitingRequests,
        uncommittedBytes,
        window,
        memoryBytes,
        cacheBytes,
        hashMask,
        timerQuota,
        stable);
  }

  /** With these sizes in bytes, which a node derives from its heap. */
  public Limits withMemory(long uncommitted, long memory, long cache) {
    return new Limits(
        idempotencyRetention,
        waitingRequests,
        uncommitted,
        window,
        memory,
        cache,
        hashMask,
        timerQuota,
        stableNames);
  }

  /** With this window and no caches, so that a small run already leans on the store. */
  public Limits withLittleMemory(int newWindow) {
    return new Limits(
        idempotencyRetention,
        waitingRequests,
        uncommittedBytes,
        newWindow,
        memoryBytes,
        0,
        hashMask,
        timerQuota,
        stableNames);
  }
}
