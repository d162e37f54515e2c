package dev.semel.host.health;

import dev.semel.primary.port.DiskRoom;

/**
 * One measurement of a node's disk, and what it allows.
 *
 * @param storeNeedsBytes the part of the free space that the store's background work may yet take
 * @param reserveBytes what must stay free when commands stop, beside the room of the open effects
 * @param logPosition the log's plain position just before the measurement. A backlog is in plain
 *     bytes too, since rows that shrank together in the log may not shrink in the store.
 */
record DiskSpace(long freeBytes, long storeNeedsBytes, long reserveBytes, long logPosition) {
  /** Half of the reserve covers what a snapshot writes between two measurements, and buffers. */
  private static final int LITTLE = 2;

  /** Below this share of the reserve, only a few more checkpoints of idle groups would fit. */
  private static final int NONE = 32;

  /** All work stops at this share of the reserve, so that backups still take what was decided. */
  private static final int LAST = 16;

  /**
   * An effect that awaits its outcome is given this much twice: for what its handler will write,
   * and for a copy of its key's records, in case expiry must pass it first.
   */
  private static final int EFFECT_BYTES = 512;

  /**
   * For commands the log that awaits a checkpoint counts twice, since the store takes a copy of it,
   * and may then need as much again to compact that.
   */
  DiskRoom divide(long backlogBytes, long owedOutcomes) {
    long leftBytes = freeBytes - backlogBytes;
    long owedBytes = owedOutcomes * EFFECT_BYTES;
    long forCommands = leftBytes - backlogBytes - storeNeedsBytes - 2 * owedBytes - reserveBytes;
    long forFreeing = leftBytes - reserveBytes / LAST;
    return new DiskRoom(
        Math.max(0, forCommands), Math.max(0, forFreeing - owedBytes), Math.max(0, forFreeing));
  }

  /** The store's needs do not count here, because its background work stops for want of room. */
  boolean isLittle(long backlogBytes) {
    return freeBytes - backlogBytes < reserveBytes / LITTLE;
  }

  /** The position up to which the log may grow, with room left for the store's copy of it. */
  long logLimit(long backlogBytes) {
    return logPosition + (freeBytes - backlogBytes - reserveBytes / NONE) / 2;
  }
}
