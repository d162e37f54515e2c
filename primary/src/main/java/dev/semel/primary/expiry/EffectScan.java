package dev.semel.primary.expiry;

import dev.semel.format.AppKey;
import dev.semel.format.RowKey;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.page.EffectPage;
import dev.semel.format.page.RecentEffects;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the app keys of the stored effects that have handlers, up to a command's. */
record EffectScan(Rows rows, long lastCommandId) {
  static final byte[] START = RowKey.ofEffect(0, 0);

  private static final int EFFECTS_PER_READ = 256;
  private static final int PAGES_PER_READ = 16;

  record KeyedEffect(AppKey appKey, long commandId) {}

  record Scanned(List<KeyedEffect> effects, byte @Nullable [] next) {}

  /**
   * Opens pages until they have held enough effects for one step, and keeps none of their bodies.
   * The recent effects come first, since a checkpoint may move them into pages.
   */
  Scanned readPages(byte[] from) {
    List<KeyedEffect> kept = new ArrayList<>();
    int effects = 0;
    if (Arrays.equals(from, START)) {
      for (EffectPage page : RecentEffects.read(rows).pages()) {
        effects += addEffects(page, kept);
      }
    }
    byte[] until = RowKey.ofEffect(Integer.MAX_VALUE, 0);
    for (byte[] next = from; ; ) {
      List<Row> pages = rows.scan(next, until, PAGES_PER_READ);
      if (pages.isEmpty()) {
        return new Scanned(kept, null);
      }
      for (Row page : pages) {
        effects += addEffects(new EffectPage(page), kept);
        next = RowKey.after(page.key());
        if (effects >= EFFECTS_PER_READ) {
          return new Scanned(kept, next);
        }
      }
    }
  }

  /** Returns how many effects the page holds. */
  private int addEffects(EffectPage page, List<KeyedEffect> kept) {
    for (int i = 0; i < page.sequences().length; i++) {
      EffectRow effect = page.row(i);
      if (effect.intent().hasHandler() && effect.commandId() <= lastCommandId) {
        kept.add(new KeyedEffect(effect.appKey(), effect.commandId()));
      }
    }
    return page.sequences().length;
  }
}
