package dev.semel.vsr.state;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.vsr.log.Entry;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * The older part of a log in memory: entries that will never change, packed into large arrays. A
 * busy node holds 100,000 of them for seconds. As objects, they were most of each collector pause.
 */
final class PackedEntries {
  /** More than an entry's encoding adds to its body. */
  private static final int HEADER_BYTES = 64;

  /** Few and large, so that the collector has little to trace. */
  private static final int LARGE_PAGE = (1 << 20) - 64;

  private static final int SMALLEST_PAGE = 1 << 10;
  private static final int PAGE_BYTES_AN_ENTRY = 256;

  /** Consecutive entries. Only ever added to, so another thread may read those it was told of. */
  private static final class Page {
    final long firstOp;
    final ByteWriter bytes;
    final int[] starts;
    final long[] views;
    final long[] hashes;
    final long[] bytesThrough;
    int count;

    Page(long firstOp, int size) {
      this.firstOp = firstOp;
      bytes = new ByteWriter(size);
      starts = new int[size / PAGE_BYTES_AN_ENTRY];
      views = new long[starts.length];
      hashes = new long[starts.length];
      bytesThrough = new long[starts.length];
    }

    boolean fits(int length) {
      return count < starts.length && length <= bytes.array().length - bytes.size();
    }

    int indexOf(long op) {
      return (int) (op - firstOp);
    }

    Entry read(long op) {
      int start = starts[indexOf(op)];
      byte[] array = bytes.array();
      return Entry.readFrom(new ByteReader(array, start, array.length - start), array);
    }
  }

  /** Oldest first. */
  private final List<Page> pages = new ArrayList<>();

  /** Adds the entry that follows the last one, with the log's count of bytes through it. */
  void add(Entry entry, long bytesThrough) {
    int length = HEADER_BYTES + entry.bodyLength();
    if (pages.isEmpty() || !pages.getLast().fits(length)) {
      long held = pages.isEmpty() ? 0 : bytesThrough - pages.getFirst().bytesThrough[0];
      int size = held < LARGE_PAGE / 4 ? (int) held / 2 + SMALLEST_PAGE : LARGE_PAGE;
      pages.add(new Page(entry.op(), Math.max(length, size)));
    }
    Page page = pages.getLast();
    page.starts[page.count] = page.bytes.size();
    page.views[page.count] = entry.view();
    page.hashes[page.count] = entry.hash();
    page.bytesThrough[page.count++] = bytesThrough;
    entry.writeTo(page.bytes);
  }

  long viewAt(long op) {
    Page page = pageOf(op, pages);
    return page.views[page.indexOf(op)];
  }

  long hashAt(long op) {
    Page page = pageOf(op, pages);
    return page.hashes[page.indexOf(op)];
  }

  long bytesThrough(long op) {
    Page page = pageOf(op, pages);
    return page.bytesThrough[page.indexOf(op)];
  }

  /**
   * The entries with {@code afterOp < op <= throughOp}, and then {@code rest}. Each is unpacked
   * when it is read, which may be later and on another thread. Its body stays in its page.
   */
  List<Entry> between(long afterOp, long throughOp, List<Entry> rest) {
    List<Page> held = List.copyOf(pages);
    int packed = (int) (throughOp - afterOp);
    return new AbstractList<>() {
      @Override
      public Entry get(int index) {
        long op = afterOp + 1 + Objects.checkIndex(index, size());
        return index < packed ? pageOf(op, held).read(op) : rest.get(index - packed);
      }

      @Override
      public int size() {
        return packed + rest.size();
      }
    };
  }

  /** Lets go of the pages that hold nothing above {@code op}. */
  void dropThrough(long op) {
    pages.removeIf(page -> page.firstOp + page.count - 1 <= op);
  }

  private static Page pageOf(long op, List<Page> pages) {
    int low = 0;
    int high = pages.size() - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (pages.get(middle).firstOp <= op) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return pages.get(low);
  }
}
