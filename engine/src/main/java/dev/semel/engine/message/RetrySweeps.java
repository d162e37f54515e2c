package dev.semel.engine.message;

import dev.semel.format.message.MessageRow;
import dev.semel.format.message.MessageState;
import dev.semel.primary.due.ScanPage;
import dev.semel.primary.port.PrimaryPorts;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Brings stuck messages and pending outcomes back into memory, to be tried again. Each state and
 * target group has a sweep of its own, which goes on from the first row that found no room. So none
 * skips a message, and a group that is down holds up no other.
 *
 * <p>While a table is full, each hop has a further sweep. The few deepest messages, which alone
 * make room, then do not wait for a pass over all the others.
 */
final class RetrySweeps {
  /** Between these, a tick reads as many rows as retries have lately succeeded. */
  private static final int LEAST_ROWS_A_TICK = 256;

  private static final int MOST_ROWS_A_TICK = 8192;
  private static final long GAP_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * Each retry that fails delays all sweeps by this much, and all of them by at most the longest.
   */
  private static final long FAILURE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final long LONGEST_REST_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Retries that meet a full table cost no rest for this long after one has succeeded. */
  private static final long DRAINING_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Where the messages go. */
  interface Windows {
    int room(MessageState state, int target);

    /** False if there is no room. */
    boolean tryLoad(MessageRow row);
  }

  private static final int EVERY_HOP = 0;

  private record Range(MessageState state, int target, int hop) {
    byte[] keyAt(int group) {
      return state.key().int32(group).toArray();
    }
  }

  private final PrimaryPorts ports;
  private final MessageTable table;
  private final Windows windows;

  /** In the order of their turns. */
  private final SequencedMap<Range, Sweep> sweeps = new LinkedHashMap<>();

  private long restEndNanos;
  private long succeededNanos;

  /** It loses an eighth at each tick. */
  private int recentSuccesses;

  RetrySweeps(PrimaryPorts ports, MessageTable table, Windows windows) {
    this.ports = ports;
    this.table = table;
    this.windows = windows;
    restEndNanos = ports.nanos();
    succeededNanos = restEndNanos;
  }

  /** The table has a message in this state for this group. */
  void onStored(MessageState state, int target) {
    if (state == MessageState.STUCK || state == MessageState.OUTCOME_PENDING) {
      sweeps.computeIfAbsent(new Range(state, target, EVERY_HOP), Sweep::new);
    }
  }

  /** Has a stuck message, whose command has found the table full, tried again soon. */
  void hurry(MessageRow row) {
    Range range = new Range(row.state(), row.id().targetGroup(), row.hop());
    Sweep sweep = sweeps.computeIfAbsent(range, Sweep::new);
    if (sweep.nextStart == null || Arrays.compareUnsigned(row.key(), sweep.nextStart) < 0) {
      sweep.nextStart = row.key();
    }
  }

  void onRetrySucceeded() {
    succeededNanos = ports.nanos();
    recentSuccesses++;
  }

  void onRetryFailed(boolean foundTableFull) {
    long nowNanos = ports.nanos();
    if (foundTableFull && nowNanos - succeededNanos < DRAINING_NANOS) {
      return;
    }
    restEndNanos =
        nowNanos
            + Math.min(LONGEST_REST_NANOS, Math.max(0, restEndNanos - nowNanos) + FAILURE_NANOS);
  }

  void tick(long nowNanos) {
    int rows =
        table.isCounted() && nowNanos - restEndNanos >= 0
            ? Math.clamp(recentSuccesses, LEAST_ROWS_A_TICK, MOST_ROWS_A_TICK)
            : 0;
    recentSuccesses -= Math.ceilDiv(recentSuccesses, 8);
    // The extra turn lets another sweep be first for a window at the next tick.
    for (int turns = sweeps.size() + 1; turns > 0 && rows > 0 && !sweeps.isEmpty(); turns--) {
      Sweep sweep = sweeps.pollFirstEntry().getValue();
      int stored = table.size(sweep.range.state, sweep.range.target);
      if (stored > 0) {
        sweeps.put(sweep.range, sweep);
        rows -= Math.min(stored, sweep.read(rows, nowNanos));
      }
    }
  }

  private final class Sweep {
    final Range range;

    /** Where the next pass starts, or null if none is wanted. */
    byte @Nullable [] nextStart;

    /** Null between two passes. */
    private byte @Nullable [] cursor;

    private long endedNanos = ports.nanos();
    private boolean isReading;

    Sweep(Range range) {
      this.range = range;
    }

    /** Returns how many rows it has asked for. */
    int read(int most, long nowNanos) {
      if (cursor == null) {
        boolean isDue = range.hop == EVERY_HOP && nowNanos - endedNanos >= GAP_NANOS;
        cursor = isDue ? range.keyAt(range.target) : nextStart;
        nextStart = null;
      }
      if (cursor == null || isReading) {
        return 0;
      }
      int limit = Math.clamp(windows.room(range.state, range.target), 0, most);
      if (limit > 0) {
        isReading = true;
        table.scan(cursor, range.keyAt(range.target + 1), limit, this::onPage);
      }
      return limit;
    }

    private void onPage(ScanPage<MessageRow> page) {
      isReading = false;
      for (MessageRow row : page.rows()) {
        if ((range.hop == EVERY_HOP || range.hop == row.hop()) && !windows.tryLoad(row)) {
          cursor = row.key();
          return;
        }
      }
      cursor = page.next();
      endedNanos = ports.nanos();
    }
  }
}
