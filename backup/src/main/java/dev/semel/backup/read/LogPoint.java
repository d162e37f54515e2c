package dev.semel.backup.read;

import dev.semel.vsr.log.Checkpoint;

/**
 * A place on one log of a group. The hash covers every entry through that op, so two stores at the
 * same point have the same rows.
 *
 * @param hash 0 if it is unknown
 */
public record LogPoint(long op, long hash) {
  public static LogPoint of(Checkpoint checkpoint) {
    return new LogPoint(checkpoint.op(), checkpoint.hash());
  }

  /** Whether both are known to be the same point. */
  public boolean isProved(LogPoint other) {
    return hash != 0 && equals(other);
  }

  /** Whether both have the same op, and nothing shows them to lie on different logs. */
  public boolean mayBe(LogPoint other) {
    return op == other.op && (hash == other.hash || hash == 0 || other.hash == 0);
  }
}
