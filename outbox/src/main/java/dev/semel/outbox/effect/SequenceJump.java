package dev.semel.outbox.effect;

import dev.semel.format.CommandId;
import dev.semel.format.DestinationRecord;
import dev.semel.format.Range;
import dev.semel.format.Sequences;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.state.DecisionLog;
import java.time.Instant;

/**
 * Keeps a restored log from using an effect's ID for a second action. The lost part of the log may
 * have issued any number of sequences that no service has seen, and may itself be restored later.
 * Only the time of day is sure to have moved on since, so the next sequence is made from it.
 */
public final class SequenceJump {
  /** Every jump is at least this long, and no run of effects that are open together is. */
  public static final long LEAST_GAP = 1L << 32;

  private static final long ORIGIN_MILLIS = Instant.parse("2025-01-01T00:00:00Z").toEpochMilli();

  /**
   * A million sequences a second are more than a group can issue, and stay below 2^52 till 2164.
   */
  private static final int BITS_PER_MILLI = 10;

  private final PrimaryPorts ports;
  private final DecisionLog log;
  private final DestinationState destinationState;
  private final Sequences sequences;
  private final boolean wasRestored;

  public SequenceJump(
      PrimaryPorts ports,
      DecisionLog log,
      DestinationState destinationState,
      Sequences sequences,
      long restoredCommandId) {
    this.ports = ports;
    this.log = log;
    this.destinationState = destinationState;
    this.sequences = sequences;
    this.wasRestored = restoredCommandId != CommandId.NONE;
  }

  /** Jumps, if that is still owed since the last restore. */
  public void beforeIssue() {
    if (wasRestored && !destinationState.record().restore().jumped()) {
      jumpAbove(0);
    }
  }

  /**
   * Makes the next sequence higher than any of a lost log and than {@code seen}. Returns the gap.
   */
  public Range jumpAbove(long seen) {
    long least = Math.max(seen, sequences.issued()) + LEAST_GAP;
    long byTime = (ports.wallMillis() - ORIGIN_MILLIS) << BITS_PER_MILLI;
    // If the clock has gone back, or the last jump was recent, chance must keep two restores apart.
    long last = byTime >= least ? byTime : least + ports.random().nextLong(LEAST_GAP << 8);
    Range gap = new Range(sequences.issued() + 1, last);
    DestinationRecord record = destinationState.record();
    destinationState.update(record.withRestore(record.restore().jumpedOver(gap)));
    log.entry().skipThrough(destinationState.channel().number(), last);
    sequences.skipThrough(last, destinationState.record().receiver());
    return gap;
  }
}
