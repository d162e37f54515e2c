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
import dev.semel.outbox.effect.OpenEffect;
import dev.semel.rows.Rows;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Makes the background tasks that read one destination's effects from the store. */
public final class EffectReader {

  /** The effects that one scan found, which are all that lie up to the sequence {@code through}. */
  public record Scanned(List<StoredEffect> effects, long through) {}

  /** Gives what to keep of a row, or null to leave it out. It runs in the background. */
  public interface Selection {
    Selection WHOLE = (_, row) -> row;

    /** For an operator's list, which needs no bodies. */
    Selection SUMMARY = (_, row) -> withoutBodies(row);

    @Nullable EffectRow select(long sequence, EffectRow row);
  }

  private final Rows rows;
  private final int number;

  public EffectReader(Rows rows, int number) {
    this.rows = rows;
    this.number = number;
  }

  /**
   * Reads effects in the order given, until they fill {@code bytes}. It leaves out any that has
   * been closed by then.
   */
  public Supplier<List<StoredEffect>> get(long[] sequences, long bytes, Selection selection) {
    return () -> {
      PageCursor pages = new PageCursor(rows, number);
      List<StoredEffect> effects = new ArrayList<>();
      long bytesLeft = bytes;
      for (int i = 0; i < sequences.length && bytesLeft > 0; i++) {
        EffectRow row = pages.find(sequences[i]);
        EffectRow effect = row == null ? null : selection.select(sequences[i], row);
        if (effect != null) {
          effects.add(new StoredEffect(sequences[i], effect));
          bytesLeft -= OpenEffect.bytesOf(effect);
        }
      }
      return effects;
    };
  }

  /**
   * Reads the first {@code limit} effects of a range, until they fill {@code bytes}.
   *
   * @param passedBytes it also ends once it has passed over effects of this size
   * @param changes what entries that the store may still lack did to these effects
   */
  Supplier<Scanned> scan(
      Range range,
      int limit,
      long bytes,
      long passedBytes,
      @Nullable AppliedDestination changes,
      Selection selection) {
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
          EffectRow current = changes == null ? page.row(i) : changes.update(page, i);
          EffectRow effect = current == null ? null : selection.select(sequence, current);
          if (effect != null) {
            effects.add(new StoredEffect(sequence, effect));
            bytesLeft -= OpenEffect.bytesOf(effect);
          } else if (current != null) {
            passedLeft -= OpenEffect.bytesOf(current);
          }
          if (bytesLeft <= 0 || passedLeft <= 0 || effects.size() == limit) {
            return new Scanned(effects, sequence);
          }
        }
        from = page.through() + 1;
      }
      return new Scanned(effects, range.last());
    };
  }

  private static EffectRow withoutBodies(EffectRow row) {
    byte[] none = new byte[0];
    Intent intent = new Intent(row.intent().handler(), "", row.intent().path(), none);
    EffectProgress progress =
        row.progress() instanceof EffectProgress.Answered(ServiceAnswer answer)
            ? new EffectProgress.Answered(
                new ServiceAnswer(answer.succeeded(), answer.status(), none))
            : row.progress();
    return new EffectRow(
        row.commandId(), row.appKey(), intent, progress, row.nonce(), row.repeats(), row.fields());
  }
}
