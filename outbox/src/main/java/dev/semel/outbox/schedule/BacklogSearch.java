package dev.semel.outbox.schedule;

import dev.semel.outbox.effect.EffectTable;
import dev.semel.outbox.effect.OpenEffect;
import dev.semel.outbox.effect.Stage;
import dev.semel.outbox.schedule.StoredEffects.Place;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Samples a backlog whose head only fails. Calls at the head cannot tell a run of bad effects from
 * an outage, but one answer from further on can. Samples take turns with the head and need permits
 * like any call, so a service that is down gets no more calls.
 */
public final class BacklogSearch {
  private static final int FAILURES_IN_A_ROW = 4;

  /** A sample takes a read or a search of its queue, so a queue picks no more often than this. */
  private static final long GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** A sample that has had no result for this long is replaced. */
  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** How many sequences one pick looks at. */
  private static final int REACH = 256;

  private final EffectTable table;
  private final StoredEffects stored;

  // The last effect that failed at the head, and how many have done so in a row.
  private long head;
  private long failures;

  /** Whether the head has failed, or the sample been answered, since the last pick. */
  private boolean mayPick;

  private long sample;
  private long pickedNanos;
  private boolean awaitsResult;
  private boolean promising;
  private int jumps;

  public BacklogSearch(EffectTable table, StoredEffects stored, long nowNanos) {
    this.table = table;
    this.stored = stored;
    pickedNanos = nowNanos;
  }

  /** Notes how the first call for an effect of the backlog has ended. */
  void onTried(long sequence, boolean answered) {
    if (sequence == sample) {
      awaitsResult = false;
      promising = answered;
      mayPick |= answered;
    } else {
      head = sequence;
      failures = answered ? 0 : failures + 1;
      mayPick = true;
    }
  }

  boolean headFails() {
    return failures > 0;
  }

  /** Whether the sample lies next to one that was answered. */
  boolean isPromising() {
    return promising;
  }

  /** The sample, if it is in memory and waits for its call. */
  @Nullable OpenEffect queuedSample() {
    return awaitsResult ? queued(sample) : null;
  }

  /** Picks the next sample if one is due, and returns its sequence or 0. The caller loads it. */
  long pick(long issued, long nowNanos) {
    if (failures < FAILURES_IN_A_ROW
        || !mayPick
        || nowNanos - pickedNanos < (awaitsResult ? PATIENCE_NANOS : GAP_NANOS)) {
      return 0;
    }
    pickedNanos = nowNanos;
    promising &= !awaitsResult;
    // The first jump is to the end, and later ones halve the stretches between earlier ones.
    long from = promising ? sample : issued - (long) ((issued - head) * reversed(jumps++));
    for (sample = from; sample > Math.max(0, from - REACH); sample--) {
      if (queued(sample) != null || stored.placeOf(sample) == Place.BACKLOG) {
        awaitsResult = true;
        mayPick = false;
        return sample;
      }
    }
    sample = 0;
    awaitsResult = false;
    promising = false;
    return 0;
  }

  private static double reversed(int bits) {
    return Integer.toUnsignedLong(Integer.reverse(bits)) / 0x1p32;
  }

  private @Nullable OpenEffect queued(long sequence) {
    OpenEffect effect = table.get(sequence);
    return effect != null && effect.stage() == Stage.QUEUED && effect.attempts() == 0
        ? effect
        : null;
  }
}
