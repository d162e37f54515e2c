package dev.semel.format.page;

import dev.semel.format.RowKey;
import dev.semel.format.effect.EffectRow;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One step of a pass over all of a group's stored effects.
 *
 * @param next where the next step starts, or null after the last
 */
public record EffectScan<T>(List<T> found, byte @Nullable [] next) {
  private static final int EFFECTS_PER_READ = 256;
  private static final int PAGES_PER_READ = 16;

  /** Gives what is wanted of an effect, or null. */
  public interface Picker<T> {
    @Nullable T pick(int destination, long sequence, EffectRow row);
  }

  public static byte[] start() {
    return new byte[0];
  }

  /**
   * Opens pages until they have held enough effects for one step. The recent effects come first,
   * since a checkpoint may move them into pages. It may wait for a disk.
   */
  public static <T> EffectScan<T> read(Rows rows, byte[] cursor, Picker<T> picker) {
    List<T> found = new ArrayList<>();
    int effects = 0;
    if (cursor.length == 0) {
      for (EffectPage page : RecentEffects.read(rows).pages()) {
        effects += pickFrom(page, picker, found);
      }
    }
    byte[] until = RowKey.ofEffect(Integer.MAX_VALUE, 0);
    for (byte[] next = cursor.length == 0 ? RowKey.ofEffect(0, 0) : cursor; ; ) {
      List<Row> pages = rows.scan(next, until, PAGES_PER_READ);
      if (pages.isEmpty()) {
        return new EffectScan<>(found, null);
      }
      for (Row page : pages) {
        effects += pickFrom(new EffectPage(page), picker, found);
        next = RowKey.after(page.key());
        if (effects >= EFFECTS_PER_READ) {
          return new EffectScan<>(found, next);
        }
      }
    }
  }

  /** Returns how many effects the page holds. */
  private static <T> int pickFrom(EffectPage page, Picker<T> picker, List<T> found) {
    for (int i = 0; i < page.sequences().length; i++) {
      T picked = picker.pick(page.destination(), page.sequences()[i], page.row(i));
      if (picked != null) {
        found.add(picked);
      }
    }
    return page.sequences().length;
  }
}
