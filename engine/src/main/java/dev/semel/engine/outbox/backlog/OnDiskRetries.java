package dev.semel.engine.outbox.backlog;

import dev.semel.engine.entry.CommandId;
import dev.semel.engine.entry.EffectRow;
import dev.semel.engine.entry.RowKey;
import dev.semel.engine.outbox.backlog.OnDiskRanges.Stored;
import dev.semel.engine.outbox.backlog.OnDiskRanges.Window;
import dev.semel.engine.outbox.effect.OpenEffect;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/**
 * The sequences of one destination's failing or unknown effects that were spilled to the store.
 * They are scattered among closed sequences, so they are kept in a bitmap and not in ranges. The
 * {@link RetryQueue} sweeps the bitmap in repeated passes, in order of sequence.
 */
public final class OnDiskRetries {
  /** The reason that operators see for such an effect, since its last error was only in memory. */
  public static final String WHY =
      "it failed, and was set aside with many others to be tried in turn";

  private final Rows rows;
  private final int number;
  private final Roaring64NavigableMap sequences = new Roaring64NavigableMap();
  private long lastCommandId;

  // The current pass has yet to visit the sequences above sweptThrough, up to passThrough.
  private long sweptThrough;
  private long passThrough;

  // The group time of the oldest command among the effects added before this pass, and during it.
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

  boolean mayHoldCommand(long commandId) {
    return !isEmpty() && commandId <= lastCommandId;
  }

  /**
   * A lower bound on the group time of these effects' commands. It may come from an effect that was
   * removed during the last two passes.
   */
  long oldestSeconds() {
    return isEmpty() ? Long.MAX_VALUE : Math.min(oldestBeforePass, oldestInPass);
  }

  void add(OpenEffect effect) {
    if (isEmpty()) {
      oldestBeforePass = Long.MAX_VALUE;
      oldestInPass = Long.MAX_VALUE;
    }
    sequences.addLong(effect.sequence);
    oldestInPass = Math.min(oldestInPass, CommandId.seconds(effect.row.commandId()));
  }

  /** Records that the effect has been dropped from memory, and is now only in the store. */
  void onLeftMemory(OpenEffect effect) {
    lastCommandId = Math.max(lastCommandId, effect.row.commandId());
  }

  void remove(long sequence) {
    sequences.removeLong(sequence);
  }

  boolean isPassOver() {
    return sweptThrough >= passThrough;
  }

  /** Starts a pass over all present sequences. There must be at least one. */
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

  /** The first {@code limit} sequences above {@code sequence}. */
  public LongStream above(long sequence, int limit) {
    return LongStream.range(
            sequences.rankLong(Math.max(0, sequence)), sequences.getLongCardinality())
        .limit(limit)
        .map(sequences::select);
  }

  /** Makes the pass visit the sequences above this one again, because they were not read. */
  void rewindTo(long sequence) {
    sweptThrough = Math.min(sweptThrough, sequence);
  }

  /**
   * A background task that reads effects in ascending order, until they fill {@code bytes}. It
   * leaves out any that has been closed by then.
   */
  Supplier<Window> reader(long[] wanted, long bytes) {
    return () -> read(wanted, bytes, UnaryOperator.identity());
  }

  /** Like {@link #reader}, for an operator's list, which needs no bodies. */
  public Supplier<Window> summaries(long[] wanted) {
    return () -> read(wanted, Long.MAX_VALUE, Stored::withoutBodies);
  }

  private Window read(long[] wanted, long bytes, UnaryOperator<Stored> keep) {
    List<Stored> effects = new ArrayList<>();
    long bytesLeft = bytes;
    for (long sequence : wanted) {
      if (bytesLeft <= 0) {
        return new Window(effects, sequence - 1);
      }
      Row row = rows.get(RowKey.ofEffect(number, sequence));
      if (row != null) {
        EffectRow effect = EffectRow.decode(row.value());
        effects.add(keep.apply(new Stored(sequence, effect)));
        bytesLeft -= OpenEffect.bytesOf(effect);
      }
    }
    return new Window(effects, Long.MAX_VALUE);
  }
}
