package dev.semel.primary.state;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.function.Consumer;
import java.util.function.Predicate;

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

  void add(RowPage page) {
    pages.add(page);
    newest = page;
    bytes += page.bytes.length;
  }

  /**
   * Removes the oldest pages that are not pinned, while the queue is over its limit. It stops at
   * the first that {@code mayGo} refuses, and returns true if it came to the newest, which stays.
   */
  boolean trim(long mostBytes, Predicate<RowPage> mayGo, Consumer<RowPage> removed) {
    for (Iterator<RowPage> inOrder = pages.iterator(); bytes > mostBytes; ) {
      RowPage page = inOrder.next();
      if (!inOrder.hasNext()) {
        return true;
      } else if (!mayGo.test(page)) {
        return false;
      } else if (page.pins == 0) {
        inOrder.remove();
        bytes -= page.bytes.length;
        removed.accept(page);
      }
    }
    return false;
  }
}
