package dev.semel.engine.state;

import java.util.ArrayDeque;
import java.util.Iterator;

/** Pages in the order in which they were filled, which is the order in which they are dropped. */
final class PageQueue {
  private static final int SMALLEST_PAGE_BYTES = 256;

  /** A queue has about this many pages until they reach their full size. */
  private static final int PAGES_WHILE_SMALL = 8;

  private final ArrayDeque<RowPage> pages = new ArrayDeque<>();
  private RowPage newest;
  private long bytes;

  PageQueue(RowPage first) {
    newest = first;
    add(first);
  }

  long bytes() {
    return bytes;
  }

  RowPage oldest() {
    return pages.getFirst();
  }

  RowPage newest() {
    return newest;
  }

  /** The position of the next page. */
  long end() {
    return newest.position + newest.bytes.length;
  }

  int nextPageBytes() {
    return Math.clamp(
        Long.highestOneBit(bytes / PAGES_WHILE_SMALL), SMALLEST_PAGE_BYTES, RowPage.FULL_BYTES);
  }

  /** When the oldest page got its last row. It must not be the only page. */
  long oldestEndedNanos() {
    Iterator<RowPage> inOrder = pages.iterator();
    inOrder.next();
    return inOrder.next().startedNanos;
  }

  int size() {
    return pages.size();
  }

  void add(RowPage page) {
    pages.add(page);
    newest = page;
    bytes += page.bytes.length;
  }

  RowPage removeOldest() {
    RowPage page = pages.remove();
    bytes -= page.bytes.length;
    return page;
  }
}
