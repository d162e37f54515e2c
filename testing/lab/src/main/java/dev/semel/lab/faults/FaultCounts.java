package dev.semel.lab.faults;

/** What a node's faults have done since its process started: the proof that they happened. */
public enum FaultCounts {
  CHANGES_SEEN,
  SLOW_SYNCS,
  SLOW_READS,
  FAILED_WRITES,
  DISCARDED_BYTES,
  DROPPED_FRAMES,
  UNROUTED_CALLS,
  HELD_CALLS,
  LOST_FENCES,
  WRONG_CLOCK_READINGS
}
