package dev.semel.engine.port;

import java.time.Duration;

/**
 * The engine's bounds. Those that count waiting work hold for each group, so that a hot key cannot
 * cost another group's clients a refusal.
 *
 * @param idempotencyRetention the least time for which a command's answer is kept
 * @param bodyBytes the largest body of a command
 * @param decisionBytes the most that one run of a handler may write, emit and reply, in all
 * @param effectsPerHandler the most effects that one run of a handler may emit
 * @param waitingRequests the most requests that wait for the disk, a commit or the view to open
 * @param uncommittedBytes the log that may await a majority before commands are refused
 * @param window the open effects of a destination kept in memory; the others spill to the store
 * @param cachedBytes the memory for stored rows that were used lately
 * @param rowCacheBytes the memory for small permanent rows; unlike the rest, for the whole node
 * @param effectBytes the memory for open effects, also for the whole node
 * @param hashMask the bits that a new group keeps of its keys' hashes; fewer than all only in tests
 */
public record Limits(
    Duration idempotencyRetention,
    int bodyBytes,
    int decisionBytes,
    int effectsPerHandler,
    int waitingRequests,
    long uncommittedBytes,
    int window,
    long cachedBytes,
    long rowCacheBytes,
    long effectBytes,
    long hashMask) {
  public static final Limits DEFAULT =
      new Limits(
          Duration.ofDays(7),
          256 << 10,
          1 << 20,
          64,
          8192,
          8 << 20,
          16_384,
          4 << 20,
          384 << 20,
          512 << 20,
          -1);

  public Limits withIdempotencyRetention(Duration retention) {
    return new Limits(
        retention,
        bodyBytes,
        decisionBytes,
        effectsPerHandler,
        waitingRequests,
        uncommittedBytes,
        window,
        cachedBytes,
        rowCacheBytes,
        effectBytes,
        hashMask);
  }

  /** With these sizes in bytes, which a node derives from its heap. */
  public Limits withMemory(long uncommitted, long cached, long rowCache, long effects) {
    return new Limits(
        idempotencyRetention,
        bodyBytes,
        decisionBytes,
        effectsPerHandler,
        waitingRequests,
        uncommitted,
        window,
        cached,
        rowCache,
        effects,
        hashMask);
  }

  /** With this window and no caches, so that a small run already leans on the store. */
  public Limits withLittleMemory(int newWindow) {
    return new Limits(
        idempotencyRetention,
        bodyBytes,
        decisionBytes,
        effectsPerHandler,
        waitingRequests,
        uncommittedBytes,
        newWindow,
        0,
        0,
        effectBytes,
        hashMask);
  }
}
