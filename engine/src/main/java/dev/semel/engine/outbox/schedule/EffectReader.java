package dev.semel.engine.outbox.schedule;

import dev.semel.engine.entry.AppliedDestination;
import dev.semel.engine.entry.EffectProgress;
import dev.semel.engine.entry.EffectRow;
import dev.semel.engine.entry.Intent;
import dev.semel.engine.entry.RowKey;
import dev.semel.engine.outbox.effect.OpenEffect;
import dev.semel.engine.port.Range;
import dev.semel.engine.port.ServiceAnswer;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Makes the background tasks that read one destination's effects from the store, a page each. */
public final class EffectReader {
  /** A scan returns whole rows before their sizes are known, so each scan is short. */
  private static final int ROWS_PER_SCAN = 32;

  /** An effect's row as it was read from the store. */
  public record Stored(long sequence, EffectRow row) {}

  /** The effects that one scan found, which are all that lie up to the sequence {@code through}. */
  public record Page(List<Stored> effects, long through) {}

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
  public Supplier<List<Stored>> get(long[] sequences, long bytes, Selection selection) {
    return () -> {
      List<Stored> effects = new ArrayList<>();
      long bytesLeft = bytes;
      for (int i = 0; i < sequences.length && bytesLeft > 0; i++) {
        Row row = rows.get(RowKey.ofEffect(number, sequences[i]));
        EffectRow effect =
            row == null ? null : selection.select(sequences[i], EffectRow.decode(row.value()));
        if (effect != null) {
          effects.add(new Stored(sequences[i], effect));
          bytesLeft -= OpenEffect.bytesOf(effect);
        }
      }
      return effects;
    };
  }

  /**
   * Reads the first {@code limit} effects of a range, until they fill {@code bytes}.
   *
   * @param changes what entries that the store may still lack did to these effects
   */
  Supplier<Page> scan(
      Range range,
      int limit,
      long bytes,
      @Nullable AppliedDestination changes,
      Selection selection) {
    return () -> {
      List<Stored> effects = new ArrayList<>();
      long bytesLeft = bytes;
      long through = range.first() - 1;
      byte[] until = RowKey.ofEffect(number, range.last() + 1);
      while (through < range.last()) {
        List<Row> found = rows.scan(RowKey.ofEffect(number, through + 1), until, ROWS_PER_SCAN);
        for (Row row : found) {
          through = RowKey.sequenceOf(row.key());
          EffectRow current =
              changes == null
                  ? EffectRow.decode(row.value())
                  : changes.update(through, row.value());
          EffectRow effect = current == null ? null : selection.select(through, current);
          if (effect != null) {
            effects.add(new Stored(through, effect));
            bytesLeft -= OpenEffect.bytesOf(effect);
          }
          if (bytesLeft <= 0 || effects.size() == limit) {
            return new Page(effects, through);
          }
        }
        through = found.size() < ROWS_PER_SCAN ? range.last() : through;
      }
      return new Page(effects, through);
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
        row.commandId(), row.appKey(), intent, progress, row.nonce(), row.repeats());
  }
}
