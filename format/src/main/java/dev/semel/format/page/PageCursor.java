package dev.semel.format.page;

import dev.semel.format.RowKey;
import dev.semel.format.effect.EffectRow;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds one destination's {@link EffectPage}s in the store. It may wait for a disk. */
public final class PageCursor {
  /** A scan returns whole rows before their sizes are known, so each scan is short. */
  private static final int MOST_ROWS_PER_SCAN = 32;

  private final Rows rows;
  private final int destination;

  /** The last scan, which has every page from {@link #from} up to its own last. */
  private List<Row> scanned = List.of();

  private int next;
  private int used;
  private long from;
  private @Nullable EffectPage page;

  public PageCursor(Rows rows, int destination) {
    this.rows = rows;
    this.destination = destination;
  }

  /**
   * The only page that may hold this sequence. No earlier page has a higher one. It is null if
   * there is no such page. Sequences that ascend are the cheapest to ask for.
   */
  public @Nullable EffectPage seek(long sequence) {
    if (sequence < from) {
      next = scanned.size();
    } else if (page != null && sequence <= page.through()) {
      return page;
    }
    from = sequence;
    while (next < scanned.size() && RowKey.sequenceOf(scanned.get(next).key()) < sequence) {
      next++;
    }
    if (next == scanned.size() && !scan()) {
      // A checkpoint may move recent effects into pages at any time, so those are read again.
      EffectPage recent = RecentEffects.read(rows).pageOf(destination);
      if (!scan()) {
        page = recent == null || recent.through() < sequence ? null : recent;
        return page;
      }
    }
    used++;
    page = new EffectPage(scanned.get(next));
    return page;
  }

  /** The row of the open effect with this sequence, or null. */
  public @Nullable EffectRow find(long sequence) {
    EffectPage found = seek(sequence);
    int index = found == null ? -1 : Arrays.binarySearch(found.sequences(), sequence);
    return found == null || index < 0 ? null : found.row(index);
  }

  /** Returns whether it found any page. It reads ahead only as far as that has paid. */
  private boolean scan() {
    byte[] until = RowKey.ofEffect(destination + 1, 0);
    int limit = Math.clamp(2L * used, 1, MOST_ROWS_PER_SCAN);
    scanned = rows.scan(RowKey.ofEffect(destination, from), until, limit);
    next = 0;
    used = 0;
    return !scanned.isEmpty();
  }
}
