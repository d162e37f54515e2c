package dev.semel.primary.port;

/**
 * Reads of the store that clients can ask for without limit. Each kind has only so many of a node's
 * threads, so that it never stands in front of the reads that commands and outcomes wait for.
 */
public enum ReadLane {
  /** Rows that only queries wait for. Eight reads at once are 3 ms of a cheap disk's time. */
  QUERIES(8);

  public final int threads;

  ReadLane(int threads) {
    this.threads = threads;
  }
}
