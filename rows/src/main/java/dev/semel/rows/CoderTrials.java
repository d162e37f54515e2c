package dev.semel.rows;

/**
 * Chooses between {@link Lz} and zstd for one writer's blocks, by now and then trying both. The
 * first is far quicker, but its fixed codes suit prose and some numbers badly.
 */
final class CoderTrials {
  /** A trial costs about as much as three blocks. */
  private static final int BLOCKS_A_TRIAL = 256;

  /** The time that zstd takes is worth about this many more bytes on every replica. */
  private static final int TOLERATED_PERCENT = 105;

  private long blocks;

  // What the trials have come to. Each counts a quarter less than the next.
  private long lzBytes;
  private long zstdBytes;

  /** Counts a block. The first few are tried more often, since a quiet group writes few. */
  boolean triesNext() {
    blocks++;
    return blocks % BLOCKS_A_TRIAL == 0 || Long.bitCount(blocks) == 1;
  }

  void onTried(int byLz, int byZstd) {
    lzBytes += byLz - lzBytes / 4;
    zstdBytes += byZstd - zstdBytes / 4;
  }

  boolean prefersLz() {
    return 100 * lzBytes <= TOLERATED_PERCENT * zstdBytes;
  }
}
