package dev.semel.outbox.schedule;

import dev.semel.format.Range;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.Intent;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.format.effect.StoredEffect;
import dev.semel.format.entry.AppliedDestination;
import dev.semel.format.page.EffectPage;
import dev.semel.format.page.PageCursor;
import dev.semel.rows.Rows;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Makes the background tasks that read one destination's effects from the store. */
public final class EffectReader {

  /** A pass over many effects reads about this much at a time, so that loads can come between. */
  public static final long PASS_BYTES = 2 << 20;

  /** The effects that one scan found, which are all that it wanted in a range. */
  public record Scanned(List<StoredEffect> effects, Range range) {}

  /** The effects that one read found, and the sequences that it looked for in vain. */
  public record Found(List<StoredEffect> effects, LongList closed) {}

  /** Gives what to keep of a row, or null to leave it out. It runs in the background. */
  public interface Selection {
    Selection WHOLE = (_, row) -> row;

    /** For an operator's list, which needs no bodies. */
    Selection SUMMARY = (_, row) -> withoutBodies(row);

    @Nullable EffectRow select(long sequence, EffectRow row);
  }

  private final Rows rows;
  private final int number;

  private final long inheritedOp;

  /** What earlier views' entries did to effects. It is null once a checkpoint has stored them. */
  private @Nullable AppliedDestination inherited;

  public EffectReader(Rows rows, int number, AppliedDestination inherited, long inheritedOp) {
    this.rows = rows;
    this.number = number;
    this.inherited = inherited;
    this.inheritedOp = inheritedOp;
  }

  public void onCheckpoint(long op) {
    inherited = op >= inheritedOp ? null : inherited;
  }

  /**
   * An op from whose checkpoint on the store has the current row of an effect that is not in
   * memory.
   */
  public long opOf(long sequence) {
    return inherited != null && inherited.touches(sequence) ? inheritedOp : 0;
  }

  /** Reads effects in the order given, until they fill {@code bytes}. */
  public Supplier<Found> get(long[] sequences, long bytes, Selection selection) {
    AppliedDestination changes = inherited;
    return () -> {
      PageCursor pages = new PageCursor(rows, number);
      Found found = new Found(new ArrayList<>(), new LongArrayList());
      long bytesLeft = bytes;
      for (int i = 0; i < sequences.length && bytesLeft > 0; i++) {
        EffectPage page = pages.seek(sequences[i]);
        int index = page == null ? -1 : Arrays.binarySearch(page.sequences(), sequences[i]);
        EffectRow row = page == null || index < 0 ? null : rowOf(page, index, changes);
        EffectRow effect = row == null ? null : selection.select(sequences[i], row);
        if (effect != null) {
          found.effects.add(new StoredEffect(sequences[i], effect));
          bytesLeft -= effect.openBytes();
        } else if (row == null) {
          found.closed.add(sequences[i]);
        }
      }
      return found;
    };
  }

  /**
   * Reads the first {@code limit} effects of a range, until they fill {@code bytes}.
   *
   * @param passedBytes it also ends once it has passed over effects of this size
   */
  Supplier<Scanned> scan(
      Range range, int limit, long bytes, long passedBytes, Selection selection) {
    AppliedDestination changes = inherited;
    return () -> {
      List<StoredEffect> effects = new ArrayList<>();
      long bytesLeft = bytes;
      long passedLeft = passedBytes;
      PageCursor pages = new PageCursor(rows, number);
      for (long from = range.first(); from <= range.last(); ) {
        EffectPage page = pages.seek(from);
        if (page == null) {
          break;
        }
        for (int i = 0; i < page.sequences().length; i++) {
          long sequence = page.sequences()[i];
          if (sequence < from || sequence > range.last()) {
            continue;
          }
          EffectRow current = rowOf(page, i, changes);
          EffectRow effect = current == null ? null : selection.select(sequence, current);
          if (effect != null) {
            effects.add(new StoredEffect(sequence, effect));
            bytesLeft -= effect.openBytes();
          } else if (current != null) {
            passedLeft -= current.openBytes();
          }
          if (bytesLeft <= 0 || passedLeft <= 0 || effects.size() == limit) {
            return new Scanned(effects, new Range(range.first(), sequence));
          }
        }
        from = page.through() + 1;
      }
      return new Scanned(effects, range);
    };
  }

  private static @Nullable EffectRow rowOf(
      EffectPage page, int index, @Nullable AppliedDestination changes) {
    return changes == null ? page.row(index) : changes.update(page, index);
  }

  private static EffectRow withoutBodies(EffectRow row) {
    byte[] none = new byte[0];
    Intent intent =
        new Intent(
                row.intent().handler(),
                "",
                row.intent().path(),
                none,
                row.intent().idempotencyKey())
            .with(row.intent().terms());
    EffectProgress progress =
        switch (row.progress()) {
          case EffectProgress.Answered(ServiceAnswer answer) ->
              new EffectProgress.Answered(
                  new ServiceAnswer(answer.succeeded(), answer.status(), none));
          case EffectProgress.Marked mark when mark.heldRefusal() != null ->
              new EffectProgress.Plain(mark.dueMillis());
          default -> row.progress();
        };
    return new EffectRow(
        row.commandId(), row.appKey(), intent, progress, row.nonce(), row.repeats(), row.fields());
  }
}
