package dev.semel.primary.state;

import dev.semel.app.HandlerLimits;
import dev.semel.base.Invariant;
import dev.semel.rows.Change;
import dev.semel.rows.Row;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a primary has in memory. A look-up costs one cache miss for an absent row, and two
 * for a row that is there.
 *
 * <p>Rows lie in three queues of pages. Small permanent rows, such as accounts, are needed again
 * after minutes, and stay for as long as they fit. All others are needed by the outcomes that come
 * within seconds. A page is dropped only when the store has all that was written to it, so those
 * that were only read have a queue of their own, which never waits for a checkpoint.
 */
final class RowIndex {
  /** Ninety-nine outcomes in a hundred come within two seconds of the rows that they need. */
  static final long KEEP_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** The largest row that counts as small, with its key. */
  private static final int SMALL_ROW_BYTES = 256;

  /** Enough to fill between two ticks, so that a busy primary allocates no pages. */
  private static final int MOST_SPARE_PAGES = 2;

  private static final int CACHE_LINE_BYTES = 64;
  private static final byte[] NO_BYTES = new byte[0];

  /** The pages that hold a waiting handler's rows. */
  static final class Pin {
    private final List<RowPage> pages = new ArrayList<>(2);
    private long bytes;

    long bytes() {
      return bytes;
    }

    void release() {
      pages.forEach(page -> page.pins--);
      pages.clear();
      bytes = 0;
    }
  }

  private final MemoryBudget budget;
  private final MemoryAccount account;

  /**
   * A table for each class of {@link RowRef#hint}. Rows that come and go within seconds thus have
   * small tables, whose few pages of memory the processor remembers, however many accounts stay.
   */
  private final RowCells[] tables = new RowCells[RowRef.CLASSES];

  private final IntArrayList freeIds = new IntArrayList();
  private final ArrayDeque<byte[]> spare = new ArrayDeque<>();
  private final PageQueue recent;
  private final PageQueue stored;
  private final PageQueue permanent;

  // These are indexed by page ID.
  private @Nullable RowPage[] pages = new RowPage[4];
  private byte[][] arrays = new byte[4][];
  private boolean[] holdsPermanent = new boolean[4];

  private int lastId = RowRef.NO_PAGE;
  private long cellBytes;
  private long nowNanos;

  @SuppressWarnings("UnusedVariable") // It keeps the compiler from leaving out the reads.
  private long readAheadSum;

  /** A permanent row that is used in a page before this position moves to the newest page. */
  private long ageingPosition;

  RowIndex(MemoryBudget budget, long nowNanos) {
    this.budget = budget;
    account = new MemoryAccount(budget);
    this.nowNanos = nowNanos;
    Arrays.setAll(tables, _ -> new RowCells(change -> cellBytes += change));
    recent = new PageQueue(newPage(0, 0, false));
    stored = new PageQueue(newPage(0, 0, false));
    permanent = new PageQueue(newPage(0, 0, true));
  }

  long bytes() {
    return recent.bytes() + stored.bytes() + permanent.bytes() + cellBytes;
  }

  /** Whether more rows may be loaded. With the node's memory spent, it still has its own part. */
  boolean hasRoomForStored() {
    return stored.bytes() < HandlerLimits.DECISION_BYTES
        || !budget.isSpent()
        || stored.bytes() < budget.partBytes();
  }

  /** Gives the memory back to the node. */
  void close() {
    account.close();
  }

  /** Points the reference at its row, and returns true; or returns false if it is not here. */
  boolean find(RowRef ref) {
    long cell = cellsOf(ref.hint()).get(slotOf(ref));
    if (cell == 0) {
      return false;
    }
    int id = RowCells.pageId(cell);
    ref.pointAt(id, arrays[id], RowCells.offset(cell));
    if (holdsPermanent[id] && ageingPosition > 0 && page(id).position < ageingPosition) {
      append(permanent, ref, ref.copyValue(), Row.PERMANENT, page(id).lastOp);
    }
    return true;
  }

  /** Reads the cell at which a look-up of this hash starts. */
  long touchCell(int hash) {
    RowCells cells = cellsOf(hash);
    return cells.get(cells.home(hash));
  }

  /** Reads the start of the first row with this hash, if there is one. */
  long touchRow(int hash) {
    RowCells cells = cellsOf(hash);
    for (int slot = cells.home(hash); cells.get(slot) != 0; slot = cells.next(slot)) {
      long cell = cells.get(slot);
      if (RowCells.hash(cell) == hash) {
        byte[] page = arrays[RowCells.pageId(cell)];
        int row = RowCells.offset(cell);
        int last = page.length - 1;
        return page[row]
            ^ page[Math.min(row + CACHE_LINE_BYTES, last)]
            ^ page[Math.min(row + 2 * CACHE_LINE_BYTES, last)];
      }
    }
    return 0;
  }

  /**
   * Sets a row, and points the reference at it.
   *
   * @param value null if the row is absent
   * @param op the op that the store must have before the row may be forgotten
   */
  void put(RowRef ref, byte @Nullable [] value, long bucket, long op) {
    if (value == null) {
      append(recent, ref, null, Change.NOTHING, op);
    } else {
      put(ref, value, 0, value.length, bucket, op);
    }
  }

  /** The same for a value that lies inside an array. */
  void put(RowRef ref, byte[] values, int start, int length, long bucket, long op) {
    boolean stays = isSmallAndPermanent(ref, length, bucket);
    if (stays
        && holdsPermanent[ref.pageId]
        && isCurrent(ref)
        && ref.tryOverwrite(values, start, length)) {
      page(ref.pageId).lastOp = op;
    } else {
      append(stays ? permanent : recent, ref, values, start, length, bucket, op);
    }
  }

  /** False once the row has moved, as it may when it is found through another reference. */
  private boolean isCurrent(RowRef ref) {
    long cell = cellsOf(ref.hint()).get(slotOf(ref));
    return ref.pointsAt(RowCells.pageId(cell), RowCells.offset(cell));
  }

  /** Sets a row to what the store has, which is nothing if {@code row} is null. */
  void putStored(RowRef ref, @Nullable Row row) {
    if (row == null) {
      append(stored, ref, null, Change.NOTHING, 0);
    } else {
      boolean stays =
          isSmallAndPermanent(ref, row.value().length, row.bucket()) && !budget.isSpent();
      append(stays ? permanent : stored, ref, row.value(), row.bucket(), 0);
    }
  }

  /** Keeps these rows until the pin is released. */
  Pin pin(List<RowRef> rows) {
    Pin pin = new Pin();
    rows.forEach(ref -> extend(pin, ref));
    return pin;
  }

  /**
   * Keeps the pages that a later op than this has written to, so that any thread may read their
   * keys.
   */
  List<RowPage.Keys> pinWrittenAfter(long op, Pin pin) {
    List<RowPage.Keys> written = new ArrayList<>();
    for (RowPage page : pages) {
      if (page != null && page.lastOp > op) {
        page.pins++;
        pin.pages.add(page);
        written.add(page.keys());
      }
    }
    return written;
  }

  void extend(Pin pin, RowRef ref) {
    if (ref.pageId != RowRef.NO_PAGE
        && (pin.pages.isEmpty() || pin.pages.getLast().id != ref.pageId)) {
      RowPage page = page(ref.pageId);
      page.pins++;
      pin.pages.add(page);
      pin.bytes += page.bytes.length;
    }
  }

  /**
   * Drops the pages that are over the limits, as far as they are stored and not pinned. No {@link
   * RowRef} may be used afterwards.
   *
   * @param keepNanos how long a recent row stays even if that exceeds {@code recentBytes}
   */
  void evict(long now, long storedOp, long recentBytes, long keepNanos, long permanentBytes) {
    nowNanos = now;
    evict(recent, storedOp, recentBytes / 2, keepNanos);
    evict(stored, storedOp, recentBytes / 2, keepNanos);
    evict(permanent, storedOp, permanentBytes, 0);
    // Rows in use leave the last quarter, so that its pages are stored by the time that they go.
    ageingPosition = permanent.end() - permanentBytes / 4 * 3;
    account.set(bytes());
  }

  private void evict(PageQueue queue, long storedOp, long mostBytes, long keepNanos) {
    Predicate<RowPage> mayGo =
        page ->
            page.lastOp <= storedOp && (page.isEmpty() || nowNanos - page.endedNanos >= keepNanos);
    if (queue.trim(mostBytes, mayGo, this::drop) && !queue.newest().isEmpty()) {
      grow(queue, 0);
      queue.trim(mostBytes, mayGo, this::drop);
    }
  }

  private static boolean isSmallAndPermanent(RowRef ref, int valueLength, long bucket) {
    return bucket == Row.PERMANENT && ref.key.length + valueLength <= SMALL_ROW_BYTES;
  }

  private RowCells cellsOf(int hash) {
    return tables[hash & (RowRef.CLASSES - 1)];
  }

  /** The slot of the row's cell, or the free one where it belongs. */
  private int slotOf(RowRef ref) {
    int hash = ref.hint();
    RowCells cells = cellsOf(hash);
    for (int slot = cells.home(hash); ; slot = cells.next(slot)) {
      long cell = cells.get(slot);
      if (cell == 0
          || (RowCells.hash(cell) == hash
              && RowPage.hasKey(arrays[RowCells.pageId(cell)], RowCells.offset(cell), ref.key))) {
        return slot;
      }
    }
  }

  private void append(PageQueue queue, RowRef ref, byte @Nullable [] value, long bucket, long op) {
    append(queue, ref, value, 0, value == null ? 0 : value.length, bucket, op);
  }

  private void append(
      PageQueue queue,
      RowRef ref,
      byte @Nullable [] values,
      int start,
      int length,
      long bucket,
      long op) {
    int rowBytes = RowPage.rowBytes(ref.key, length);
    if (!queue.newest().hasRoomFor(rowBytes)) {
      grow(queue, Math.max(rowBytes, queue.nextPageBytes()));
    }
    RowPage page = queue.newest();
    int hash = ref.hint();
    int row = page.add(ref.key, hash, values, start, length, bucket);
    page.lastOp = Math.max(page.lastOp, op);
    cellsOf(hash).set(slotOf(ref), RowCells.cell(hash, page.id, row));
    ref.pointAt(page.id, page.bytes, row);
  }

  private void grow(PageQueue queue, int pageBytes) {
    queue.newest().endedNanos = nowNanos;
    queue.add(newPage(pageBytes, queue.end(), holdsPermanent[queue.newest().id]));
    account.set(bytes());
  }

  private RowPage newPage(int pageBytes, long position, boolean isPermanent) {
    int id = freeIds.isEmpty() ? ++lastId : freeIds.popInt();
    Invariant.check(id < RowCells.MOST_PAGES, "a primary's rows in memory stay below 16 GB");
    if (id == pages.length) {
      pages = Arrays.copyOf(pages, 2 * id);
      arrays = Arrays.copyOf(arrays, 2 * id);
      holdsPermanent = Arrays.copyOf(holdsPermanent, 2 * id);
    }
    boolean reuse = !spare.isEmpty() && spare.getFirst().length == pageBytes;
    arrays[id] = reuse ? spare.pop() : new byte[pageBytes];
    holdsPermanent[id] = isPermanent;
    RowPage page = new RowPage(id, arrays[id], position);
    pages[id] = page;
    return page;
  }

  private void drop(RowPage page) {
    // The first pass has no branch that waits for memory, so its cache misses overlap.
    long sum = 0;
    for (int i = 0; i < page.hashes.size(); i++) {
      sum += touchCell(page.hashes.getInt(i));
    }
    readAheadSum = sum;
    page.hashes.forEach(hash -> cellsOf(hash).remove(hash, page.id));
    for (RowCells cells : tables) {
      cells.shrinkIfSparse();
    }
    pages[page.id] = null;
    arrays[page.id] = NO_BYTES;
    freeIds.push(page.id);
    if (page.bytes.length <= RowPage.FULL_BYTES) {
      spare.push(page.bytes);
      if (spare.size() > MOST_SPARE_PAGES) {
        spare.removeLast();
      }
    }
  }

  private RowPage page(int id) {
    return Objects.requireNonNull(pages[id], "a row is not used after its page was dropped");
  }
}
