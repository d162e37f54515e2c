package dev.semel.primary.expiry;

import dev.semel.format.RowKey;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.KeptNames;
import dev.semel.format.page.EffectPage;
import dev.semel.format.page.RecentEffects;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The open effects that have outcome handlers. The outbox knows their age and their number. */
public record WaitingEffects(Rows rows, PrimaryPorts ports, LongSupplier oldest, LongSupplier open)
    implements Waiting {
  private static final int EFFECTS_PER_READ = 256;
  private static final int PAGES_PER_READ = 16;

  @Override
  public long oldestSeconds() {
    return oldest.getAsLong();
  }

  @Override
  public long count() {
    return open.getAsLong();
  }

  @Override
  public void scan(byte @Nullable [] cursor, Consumer<Page> then) {
    ports.background(() -> read(cursor), then);
  }

  /**
   * Opens pages until they have held enough effects for one step, and keeps none of their bodies.
   * The recent effects come first, since a checkpoint may move them into pages.
   */
  private Page read(byte @Nullable [] cursor) {
    List<Chain> chains = new ArrayList<>();
    int effects = 0;
    if (cursor == null) {
      for (EffectPage page : RecentEffects.read(rows).pages()) {
        effects += addChains(page, chains);
      }
    }
    byte[] until = RowKey.ofEffect(Integer.MAX_VALUE, 0);
    for (byte[] next = cursor == null ? RowKey.ofEffect(0, 0) : cursor; ; ) {
      List<Row> pages = rows.scan(next, until, PAGES_PER_READ);
      if (pages.isEmpty()) {
        return new Page(chains, null);
      }
      for (Row page : pages) {
        effects += addChains(new EffectPage(page), chains);
        next = RowKey.after(page.key());
        if (effects >= EFFECTS_PER_READ) {
          return new Page(chains, next);
        }
      }
    }
  }

  /** Returns how many effects the page holds. */
  private static int addChains(EffectPage page, List<Chain> chains) {
    for (int i = 0; i < page.sequences().length; i++) {
      EffectRow effect = page.row(i);
      if (effect.intent().hasHandler()) {
        chains.add(new Chain(effect.appKey(), KeptNames.of(effect)));
      }
    }
    return page.sequences().length;
  }
}
