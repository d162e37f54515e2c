package dev.semel.vsr.state;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.vsr.log.Entry;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * A log's entries in memory, packed into large arrays. A busy node holds 100,000 of them for
 * seconds. As objects, they were most of each collector pause.
 *
 * <p>An entry is {@linkplain #place placed} as it arrives, which is its only copy, and {@linkplain
 * #add added} once it can no longer be replaced. No byte is ever overwritten.
 */
final class PackedEntries {
  /** More than an entry's encoding adds to its body. */
  private static final int HEADER_BYTES = 64;

  /** Few and large, so that the collector has little to trace. */
  private static final int LARGE_ARRAY = (1 << 20) - 64;

  private static final int SMALLEST_ARRAY = 1 << 10;
  private static final int BYTES_AN_ENTRY = 256;
  private static final int MOST_ENTRIES_A_PAGE = 256;

  /** An entry whose body lies in one of these arrays, and where its encoding starts there. */
  record Placed(Entry entry, int start) {}

  /**
   * Consecutive entries in one array. Only ever added to, so another thread may read those it was
   * told of.
   */
  private static final class Page {
    final long firstOp;
    final byte[] array;
    final int[] starts;
    final long[] views;
    final long[] hashes;
    final long[] bytesThrough;
    int count;

    Page(long firstOp, byte[] array) {
      this.firstOp = firstOp;
      this.array = array;
      starts = new int[Math.min(array.length / BYTES_AN_ENTRY, MOST_ENTRIES_A_PAGE)];
      views = new long[starts.length];
      hashes = new long[starts.length];
      bytesThrough = new long[starts.length];
    }

    @SuppressWarnings("ReferenceEquality")
    boolean takes(Entry entry) {
      return count < starts.length && entry.array() == array;
    }

    int indexOf(long op) {
      return (int) (op - firstOp);
    }

    Entry read(long op) {
      int start = starts[indexOf(op)];
      return Entry.readFrom(new ByteReader(array, start, array.length - start), array);
    }
  }

  /** Oldest first. */
  private final List<Page> pages = new ArrayList<>();

  private ByteWriter filling = new ByteWriter(0);

  /**
   * Copies an entry, whose own array is then no longer needed.
   *
   * @param heldBytes how much the log holds, which says how large an array is worth starting
   */
  Placed place(Entry entry, long heldBytes) {
    int length = HEADER_BYTES + entry.bodyLength();
    if (length > filling.array().length - filling.size()) {
      int size = heldBytes < LARGE_ARRAY / 4 ? (int) heldBytes / 2 + SMALLEST_ARRAY : LARGE_ARRAY;
      filling = new ByteWriter(Math.max(length, size));
    }
    int start = filling.size();
    entry.writeTo(filling);
    return new Placed(entry.lyingIn(filling.array(), filling.size() - entry.bodyLength()), start);
  }

  /** Adds the entry that follows the last one, with the log's count of bytes through it. */
  void add(Placed placed, long bytesThrough) {
    Entry entry = placed.entry();
    if (pages.isEmpty() || !pages.getLast().takes(entry)) {
      pages.add(new Page(entry.op(), entry.array()));
    }
    Page page = pages.getLast();
    page.starts[page.count] = placed.start();
    page.views[page.count] = entry.view();
    page.hashes[page.count] = entry.hash();
    page.bytesThrough[page.count++] = bytesThrough;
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
    if (pages.isEmpty()) {
      filling = new ByteWriter(0); // A group that has gone idle keeps no large array.
    }
  }

  private static Page pageOf(long op, List<Page> pages) {
    int high = pages.size() - 1;
    int low = op >= pages.get(high).firstOp ? high : 0; // Most lookups are of the latest entries.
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
