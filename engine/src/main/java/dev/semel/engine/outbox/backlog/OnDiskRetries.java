package dev.semel.engine.outbox.backlog;

import dev.semel.engine.entry.CommandId;
import dev.semel.engine.entry.EffectRow;
import dev.semel.engine.entry.RowKey;
import dev.semel.engine.outbox.effect.OpenEffect;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/**
 * The sequences of one lane's stuck effects that were set aside. They lie scattered among closed
 * ones, so unlike the {@link OnDiskRanges} this is a bitmap, which a sweep goes through pass after
 * pass.
 */
public final class OnDiskRetries {
  /** All that is known of why an effect failed, once it has left memory. */
  public static final String WHY =
      "it failed, and was set aside with many others to be tried in turn";

  private final Rows rows;
  private final int number;
  private final Roaring64NavigableMap sequences = new Roaring64NavigableMap();
  private long lastOrigin;

  // The pass has yet to take what lies above sweptThrough, up to passThrough.
  private long sweptThrough;
  private long passThrough;

  // The group times of the oldest origins that were added before this pass began, and since.
  private long oldestBeforePass = Long.MAX_VALUE;
  private long oldestInPass = Long.MAX_VALUE;

  public OnDiskRetries(Rows rows, int number) {
    this.rows = rows;
    this.number = number;
  }

  boolean isEmpty() {
    return sequences.isEmpty();
  }

  boolean contains(long sequence) {
    return sequences.contains(sequence);
  }

  void forEach(LongConsumer action) {
    sequences.forEach(action::accept);
  }

  boolean mayHoldOrigin(long origin) {
    return !isEmpty() && origin <= lastOrigin;
  }

  /** No effect here is older. The one that was may have left in the last two passes. */
  long oldestSeconds() {
    return isEmpty() ? Long.MAX_VALUE : Math.min(oldestBeforePass, oldestInPass);
  }

  void add(OpenEffect effect) {
    if (isEmpty()) {
      oldestBeforePass = Long.MAX_VALUE;
      oldestInPass = Long.MAX_VALUE;
    }
    sequences.addLong(effect.sequence);
    oldestInPass = Math.min(oldestInPass, CommandId.seconds(effect.row.origin()));
  }

  /** The effect is now only in the store. */
  void onLeftMemory(OpenEffect effect) {
    lastOrigin = Math.max(lastOrigin, effect.row.origin());
  }

  void remove(long sequence) {
    sequences.removeLong(sequence);
  }

  boolean isPassOver() {
    return sweptThrough >= passThrough;
  }

  /** The shelf must not be empty. */
  void startPass() {
    sweptThrough = 0;
    passThrough = sequences.select(sequences.getLongCardinality() - 1);
    oldestBeforePass = oldestInPass;
    oldestInPass = Long.MAX_VALUE;
  }

  LongStream nextOfPass(int limit) {
    long[] next = above(sweptThrough, limit).toArray();
    sweptThrough = next.length < limit ? passThrough : next[limit - 1];
    return LongStream.of(next);
  }

  /** The first {@code limit} sequences above one. */
  public LongStream above(long sequence, int limit) {
    return LongStream.range(
            sequences.rankLong(Math.max(0, sequence)), sequences.getLongCardinality())
        .limit(limit)
        .map(sequences::select);
  }

  /** A background task that reads effects. It leaves out any that has been closed by then. */
  public Supplier<List<OnDiskRanges.Stored>> reader(long[] wanted) {
    return () -> {
      List<OnDiskRanges.Stored> effects = new ArrayList<>();
      for (long sequence : wanted) {
        Row row = rows.get(RowKey.ofEffect(number, sequence));
        if (row != null) {
          effects.add(new OnDiskRanges.Stored(sequence, EffectRow.decode(row.value())));
        }
      }
      return effects;
    };
  }
}
