package dev.semel.storage.blockfile;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.storage.ChecksummedFile;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The index at the end of a sealed file. An entry is a hash and the offset of a frame that lists
 * it. The entries are sorted by both, and cut into pages. A summary comes first, with each page's
 * first entry. It is read once and kept, so a look-up reads one page.
 */
public final class SortedIndex implements FileIndex {
  /** No frame starts at or after this offset, since an entry has three bytes for it. */
  static final int OFFSET_LIMIT = 1 << 24;

  private static final int ENTRY_BYTES = ShortHash.BYTES + 3;
  private static final int PAGE_ENTRIES = 224;
  private static final int PAGE_BYTES = PAGE_ENTRIES * ENTRY_BYTES + Integer.BYTES;
  private static final int COUNTS_BYTES = 2 * Integer.BYTES;

  /** A scan reads this many pages at a time. */
  private static final int SCAN_PAGES = 32;

  /** A run of entries in an array. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Entries(byte[] array, int start, int count) {
    long hash(int index) {
      return ShortHash.read(array, start + index * ENTRY_BYTES);
    }

    int offset(int index) {
      int at = start + index * ENTRY_BYTES + ShortHash.BYTES;
      return (array[at] & 0xFF) << 16 | (array[at + 1] & 0xFF) << 8 | (array[at + 2] & 0xFF);
    }

    /** The index of the last entry that sorts before this one, or -1. */
    int lastBefore(long hash, int offset) {
      int low = 0;
      for (int high = count; low < high; ) {
        int middle = (low + high) >>> 1;
        if (hash(middle) < hash || (hash(middle) == hash && offset(middle) < offset)) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      return low - 1;
    }
  }

  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Summary(int bytes, int entries, int[] dictionaries, Entries firsts) {}

  /** A look-up reads its page into this. */
  private static final ThreadLocal<byte[]> PAGE =
      ThreadLocal.withInitial(() -> new byte[PAGE_BYTES]);

  private final BlockFolder folder;
  private final BlockFile file;
  private volatile @Nullable Summary kept;

  public SortedIndex(BlockFolder folder, BlockFile file) {
    this.folder = folder;
    this.file = file;
  }

  /** Writes so many entries, which are sorted. */
  static void write(
      int count,
      IntToLongFunction hashes,
      IntUnaryOperator offsets,
      int[] dictionaries,
      ByteWriter out) {
    int start = out.size();
    out.int32(count).int32(dictionaries.length);
    for (int offset : dictionaries) {
      out.int32(offset);
    }
    for (int first = 0; first < count; first += PAGE_ENTRIES) {
      put(hashes.applyAsLong(first), offsets.applyAsInt(first), out);
    }
    putChecksum(start, out);
    for (int first = 0; first < count; first += PAGE_ENTRIES) {
      start = out.size();
      for (int i = first; i < Math.min(first + PAGE_ENTRIES, count); i++) {
        put(hashes.applyAsLong(i), offsets.applyAsInt(i), out);
      }
      putChecksum(start, out);
    }
  }

  @Override
  public int lastBefore(long hash, int limit, FileBytes files) {
    Summary summary = summary(files);
    int number = summary.firsts.lastBefore(hash, limit);
    if (number < 0) {
      return ABSENT;
    }
    byte[] bytes = PAGE.get();
    int length = bytesOf(summary, number, 1);
    files.read(file, offsetOf(summary, number), bytes, 0, length);
    Entries page = page(bytes, 0, length);
    int index = page.lastBefore(hash, limit);
    return index >= 0 && page.hash(index) == hash ? page.offset(index) : ABSENT;
  }

  @Override
  public void forEachBetween(long leastHash, long greatestHash, IntConsumer offsets) {
    Summary summary = summary(folder);
    scan(
        summary,
        Math.max(0, summary.firsts.lastBefore(leastHash, 0)),
        summary.firsts.lastBefore(greatestHash, OFFSET_LIMIT) + 1,
        page -> {
          for (int i = 0; i < page.count; i++) {
            if (page.hash(i) >= leastHash && page.hash(i) <= greatestHash) {
              offsets.accept(page.offset(i));
            }
          }
        });
  }

  @Override
  public int[] dictionaries() {
    return summary(folder).dictionaries;
  }

  /** Gives its different hashes. It reads the whole index from the disk, and so checks it. */
  @Override
  public void forEachHash(LongConsumer action) {
    Summary summary = readSummary(folder);
    long[] previous = {Long.MIN_VALUE};
    scan(
        summary,
        0,
        summary.firsts.count,
        page -> {
          for (int i = 0; i < page.count; i++) {
            long hash = page.hash(i);
            if (hash != previous[0]) {
              action.accept(hash);
            }
            previous[0] = hash;
          }
        });
  }

  private void scan(Summary summary, int fromPage, int untilPage, Consumer<Entries> action) {
    byte[] pages = new byte[Math.clamp(untilPage - fromPage, 0, SCAN_PAGES) * PAGE_BYTES];
    for (int first = fromPage; first < untilPage; first += SCAN_PAGES) {
      int length = bytesOf(summary, first, Math.min(SCAN_PAGES, untilPage - first));
      folder.read(file, offsetOf(summary, first), pages, 0, length);
      for (int start = 0; start < length; start += PAGE_BYTES) {
        action.accept(page(pages, start, length));
      }
    }
  }

  private int offsetOf(Summary summary, int page) {
    return file.length() + summary.bytes + page * PAGE_BYTES;
  }

  private static int bytesOf(Summary summary, int firstPage, int count) {
    int entries = Math.min(count * PAGE_ENTRIES, summary.entries - firstPage * PAGE_ENTRIES);
    return entries * ENTRY_BYTES + count * Integer.BYTES;
  }

  private Entries page(byte[] pages, int start, int end) {
    int bytes = Math.min(PAGE_BYTES, end - start);
    check(pages, start, bytes);
    return new Entries(pages, start, (bytes - Integer.BYTES) / ENTRY_BYTES);
  }

  private Summary summary(FileBytes files) {
    Summary summary = kept;
    if (summary == null) {
      summary = readSummary(files);
      kept = summary;
    }
    return summary;
  }

  private Summary readSummary(FileBytes files) {
    ByteReader counts = new ByteReader(files.read(file, file.length(), COUNTS_BYTES));
    int entries = counts.int32();
    int dictionaryCount = counts.int32();
    if (entries < 0
        || dictionaryCount < 0
        || summaryBytes(entries, dictionaryCount) > file.indexBytes()) {
      throw BlockFolder.damage(file, "has an index of an impossible size");
    }
    byte[] bytes = files.read(file, file.length(), (int) summaryBytes(entries, dictionaryCount));
    check(bytes, 0, bytes.length);
    int[] dictionaries = new int[dictionaryCount];
    ByteBuffer.wrap(bytes).position(COUNTS_BYTES).asIntBuffer().get(dictionaries);
    int firsts = COUNTS_BYTES + dictionaryCount * Integer.BYTES;
    return new Summary(
        bytes.length, entries, dictionaries, new Entries(bytes, firsts, pagesFor(entries)));
  }

  /** Checks bytes that end with their checksum. */
  private void check(byte[] array, int start, int bytes) {
    int length = bytes - Integer.BYTES;
    if (ByteBuffer.wrap(array).getInt(start + length)
        != ChecksummedFile.checksum(array, start, length)) {
      throw BlockFolder.damage(file, "has an index that fails its checksum");
    }
  }

  private static void put(long hash, int offset, ByteWriter out) {
    out.int64(hash << Character.SIZE | offset >>> Byte.SIZE).int8(offset);
  }

  private static void putChecksum(int start, ByteWriter out) {
    out.int32(ChecksummedFile.checksum(out.array(), start, out.size() - start));
  }

  private static long summaryBytes(int entries, int dictionaries) {
    return COUNTS_BYTES
        + (dictionaries + 1L) * Integer.BYTES
        + (long) pagesFor(entries) * ENTRY_BYTES;
  }

  private static int pagesFor(int entries) {
    return Math.ceilDiv(entries, PAGE_ENTRIES);
  }
}
