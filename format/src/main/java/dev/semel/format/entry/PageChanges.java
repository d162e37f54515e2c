package dev.semel.format.entry;

import dev.semel.format.effect.EffectRow;
import dev.semel.format.page.EffectPage;
import dev.semel.format.page.PageCursor;
import dev.semel.format.page.PageWriter;
import dev.semel.format.page.RecentEffects;
import dev.semel.rows.Change;
import dev.semel.rows.Rows;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * What a run of entries does to one destination's stored pages. A close takes three bytes of log
 * and may rewrite a whole page, so the pages' bytes are counted as they are made.
 */
final class PageChanges {
  /** Changes that are scattered once mostly go on so, and each would rewrite the page's rest. */
  private static final int LEAST_PARTS = 8;

  private final AppliedDestination applied;
  private final PageCursor pages;
  private final @Nullable EffectPage recent;
  private final PageWriter writer;

  /**
   * The size of the rewritten pages that held an effect which the entries left alone, and of the
   * recent effects' pages.
   */
  private long sharedBytes;

  /** It adds to {@code changes}, in key order. */
  PageChanges(
      Rows rows,
      int number,
      AppliedDestination applied,
      RecentEffects recent,
      List<Change> changes) {
    this.applied = applied;
    this.pages = new PageCursor(rows, number);
    this.recent = recent.pageOf(number);
    this.writer = new PageWriter(number, changes);
  }

  /** The bytes that the entries' own size does not bound. */
  long sharedBytes() {
    return sharedBytes;
  }

  /**
   * Rewrites the pages that the entries touch, and moves the recent effects into pages. It returns
   * false, with only a part done, once {@link #sharedBytes} is over {@code mostBytes}.
   *
   * @param emittedToo whether the effects that the entries emitted go into pages as well
   */
  boolean rewrite(boolean emittedToo, long mostBytes) {
    if (!forEachTouched(this::rewrite, mostBytes)) {
      return false;
    }
    if (recent != null) {
      moveRecent(recent, index -> applied.update(recent, index), mostBytes);
    }
    if (sharedBytes > mostBytes) {
      return false;
    } else if (emittedToo) {
      applied.stillOpen().forEach(effect -> writer.add(effect.sequence(), effect.row()));
    }
    writer.endPage();
    return true;
  }

  /**
   * Divides pages so that the effects which the entries touch share none with other effects. That
   * changes no effect, so it can be stored before the entries, in as many writes as it takes. It
   * also moves recent effects into pages, and returns how many. It stops at about {@code
   * mostBytes}.
   */
  int split(long mostBytes) {
    forEachTouched(this::split, mostBytes);
    int moved = recent == null ? 0 : moveRecent(recent, recent::row, mostBytes);
    writer.endPage();
    return moved;
  }

  /** Effects that share a body in their tail can take any amount of memory as pages. */
  private int moveRecent(EffectPage page, IntFunction<@Nullable EffectRow> rows, long mostBytes) {
    int moved = 0;
    for (; moved < page.sequences().length && sharedBytes <= mostBytes; moved++) {
      long before = writer.writtenBytes();
      EffectRow row = rows.apply(moved);
      if (row != null) {
        writer.add(page.sequences()[moved], row);
      }
      sharedBytes += writer.writtenBytes() - before;
    }
    return moved;
  }

  private boolean forEachTouched(Consumer<EffectPage> action, long mostBytes) {
    long[] touched = applied.touchedStored();
    for (int next = 0; next < touched.length && sharedBytes <= mostBytes; ) {
      boolean isRecent = recent != null && touched[next] >= recent.sequences()[0];
      EffectPage page = isRecent ? recent : pages.seek(touched[next]);
      do {
        if (page == null || Arrays.binarySearch(page.sequences(), touched[next]) < 0) {
          throw applied.notOpen(touched[next]);
        }
      } while (++next < touched.length && touched[next] <= page.through());
      if (!isRecent) {
        long before = writer.writtenBytes();
        action.accept(page);
        sharedBytes += isShared(page) ? writer.writtenBytes() - before : 0;
      }
    }
    return sharedBytes <= mostBytes;
  }

  /** A page whose effects have all closed is deleted unopened. */
  private void rewrite(EffectPage page) {
    addLeftOf(page);
    writer.endInPlaceOf(page);
  }

  private void addLeftOf(EffectPage page) {
    for (int i = 0; i < page.sequences().length; i++) {
      EffectRow row = applied.update(page, i);
      if (row != null) {
        writer.add(page.sequences()[i], row);
      }
    }
  }

  private void split(EffectPage page) {
    if (isShared(page)) {
      long[] sequences = page.sequences();
      int mostInAPart = Math.ceilDiv(sequences.length, LEAST_PARTS);
      for (int i = 0; i < sequences.length; i++) {
        if (i % mostInAPart == 0
            || applied.touches(sequences[i]) != applied.touches(sequences[i - 1])) {
          writer.endPage();
        }
        writer.add(sequences[i], page.row(i));
      }
      writer.endInPlaceOf(page);
    }
  }

  private boolean isShared(EffectPage page) {
    return !Arrays.stream(page.sequences()).allMatch(applied::touches);
  }
}
