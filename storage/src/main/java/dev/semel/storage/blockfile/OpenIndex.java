package dev.semel.storage.blockfile;

import dev.semel.base.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;

/**
 * The index of a file that is still being appended to, in memory. An entry is one long: a hash, and
 * below it the number of a frame that lists it, from 1. A hash table holds each hash's last entry.
 * The earlier ones matter only if two keys collide, and lie in a list.
 */
public final class OpenIndex implements FileIndex {
  public static final int MOST_FRAMES = Character.MAX_VALUE;

  private static final VarHandle CELLS = MethodHandles.arrayElementVarHandle(long[].class);
  private static final int FIRST_CELLS = 32;
  private static final int MOST_IN_A_PIECE = 2048;

  /** The arrays in which a thread sorts. They are as large as the largest index, and are kept. */
  private static final class Scratch {
    long[] entries = new long[0];
    long[] sorted = new long[0];
    int[] ends = new int[0];
  }

  private static final ThreadLocal<Scratch> SCRATCH = ThreadLocal.withInitial(Scratch::new);

  /** Zero in an empty cell. */
  private volatile long[] cells = new long[FIRST_CELLS];

  /** In pieces, so that growing copies nothing. */
  private final List<LongArrayList> superseded = new ArrayList<>();

  private int supersededCount;

  // An event loop reads these without the monitor, which a thread of low priority may hold.
  private volatile int[] frameOffsets = new int[FIRST_CELLS];
  private volatile int[] dictionaries = new int[0];

  private byte[] dictionary = new byte[0];
  private int keys;
  private int frames;

  /** A sum of cells. Loading them in a loop with no branches lets their cache misses overlap. */
  @SuppressWarnings("UnusedVariable")
  private long prefetched;

  /** Reads an open file's frames again, as after a restart. */
  public static OpenIndex of(BlockFolder folder, BlockFile file) {
    OpenIndex index = new OpenIndex();
    for (FrameCursor frames = new FrameCursor(folder, file); frames.hasNext(); ) {
      index.add(frames.offset(), frames.next());
    }
    return index;
  }

  public synchronized void add(int offset, Frame frame) {
    if (frame.isDictionary()) {
      int[] more = Arrays.copyOf(dictionaries, dictionaries.length + 1);
      more[more.length - 1] = offset;
      dictionaries = more;
      dictionary = frame.payload();
      return;
    }
    int[] offsets = IntArrays.grow(frameOffsets, frames + 1);
    offsets[frames++] = offset;
    frameOffsets = offsets;
    long[] table = tableFor(keys + frame.keyCount());
    long sum = 0;
    for (int i = 0; i < frame.keyCount(); i++) {
      sum += table[ShortHash.slot(frame.hash(i), table.length)];
    }
    prefetched = sum;
    for (int i = 0; i < frame.keyCount(); i++) {
      long hash = frame.hash(i);
      long entry = hash << Character.SIZE | frames;
      int at = slotOf(hash, table);
      if (table[at] == 0) {
        keys++;
      } else if (table[at] != entry) {
        supersede(table[at]);
      }
      CELLS.setRelease(table, at, entry);
    }
  }

  private void supersede(long entry) {
    if (superseded.isEmpty()
        || superseded.getLast().size() == superseded.getLast().elements().length) {
      superseded.add(new LongArrayList(Math.clamp(supersededCount, FIRST_CELLS, MOST_IN_A_PIECE)));
    }
    superseded.getLast().add(entry);
    supersededCount++;
  }

  public synchronized int keys() {
    return keys;
  }

  public synchronized long heapBytes() {
    return (long) (cells.length + supersededCount) * Long.BYTES
        + (long) frameOffsets.length * Integer.BYTES
        + dictionary.length;
  }

  synchronized int entries() {
    return keys + supersededCount;
  }

  synchronized int frames() {
    return frames;
  }

  public synchronized int[] blockOffsets() {
    return Arrays.copyOf(frameOffsets, frames);
  }

  /** The dictionary that is in force at the end of the file. */
  synchronized byte[] dictionary() {
    return dictionary;
  }

  /**
   * The table as it is now, for {@link #lastEntry} without a lock. A reader is sure to see a hash
   * only if it has read a volatile value, such as the group's state, that was written after it.
   */
  public long[] cells() {
    return cells;
  }

  @Override
  public int lastBefore(long hash, int limit, FileBytes files) {
    long last = lastEntry(cells, hash);
    if (last == 0) {
      return ABSENT;
    } else if (offsetOf(last) < limit) {
      return offsetOf(last);
    }
    synchronized (this) {
      for (LongArrayList piece : superseded.reversed()) {
        for (int i = piece.size() - 1; i >= 0; i--) {
          long entry = piece.getLong(i);
          if (hashOf(entry) == hash && offsetOf(entry) < limit) {
            return offsetOf(entry);
          }
        }
      }
      return ABSENT;
    }
  }

  @Override
  public synchronized void forEachBetween(long leastHash, long greatestHash, IntConsumer offsets) {
    for (long entry : copyEntries(new long[entries()])) {
      if (hashOf(entry) >= leastHash && hashOf(entry) <= greatestHash) {
        offsets.accept(offsetOf(entry));
      }
    }
  }

  @Override
  public void forEachHash(LongConsumer action) {
    long[] table = cells;
    for (int at = 0; at < table.length; at++) {
      long cell = (long) CELLS.getAcquire(table, at);
      if (cell != 0) {
        action.accept(hashOf(cell));
      }
    }
  }

  @Override
  public int[] dictionaries() {
    return dictionaries;
  }

  /** Writes the file's {@link SortedIndex}. */
  synchronized void writeSorted(ByteWriter out) {
    Scratch scratch = SCRATCH.get();
    int count = entries();
    scratch.entries = copyEntries(LongArrays.grow(scratch.entries, count, 0));
    long[] sorted = sort(scratch, count);
    SortedIndex.write(count, i -> hashOf(sorted[i]), i -> offsetOf(sorted[i]), dictionaries, out);
  }

  /** Hashes are spread evenly, so dealing them out by their first bits leaves little to compare. */
  private static long[] sort(Scratch scratch, int count) {
    int bits = Math.clamp(Integer.SIZE - Integer.numberOfLeadingZeros(count / 2), 1, 16);
    int piles = 1 << bits;
    scratch.ends = IntArrays.grow(scratch.ends, piles + 1, 0);
    scratch.sorted = LongArrays.grow(scratch.sorted, count, 0);
    long[] entries = scratch.entries;
    int[] ends = scratch.ends;
    long[] sorted = scratch.sorted;
    Arrays.fill(ends, 0, piles + 1, 0);
    for (int i = 0; i < count; i++) {
      ends[pileOf(entries[i], bits) + 1]++;
    }
    for (int pile = 1; pile <= piles; pile++) {
      ends[pile] += ends[pile - 1];
    }
    for (int i = 0; i < count; i++) {
      sorted[ends[pileOf(entries[i], bits)]++] = entries[i];
    }
    for (int from = 0, until; from < count; from = until) {
      until = ends[pileOf(sorted[from], bits)];
      Arrays.sort(sorted, from, until);
    }
    return sorted;
  }

  private static int pileOf(long entry, int bits) {
    return (int) ((entry ^ Long.MIN_VALUE) >>> -bits);
  }

  /** Fills the start of an array, and returns it. */
  private long[] copyEntries(long[] entries) {
    int count = 0;
    for (LongArrayList piece : superseded) {
      piece.getElements(0, entries, count, piece.size());
      count += piece.size();
    }
    long[] table = cells;
    // An empty cell is copied too, and then overwritten, which saves a branch that often misses.
    for (int at = 0, all = entries(); count < all; at++) {
      entries[count] = table[at];
      count += (int) ((table[at] | -table[at]) >>> 63);
    }
    return entries;
  }

  /** Zero if the table does not hold the hash. */
  public static long lastEntry(long[] table, long hash) {
    for (int at = ShortHash.slot(hash, table.length); ; at = next(at, table)) {
      long cell = (long) CELLS.getAcquire(table, at);
      if (cell == 0 || hashOf(cell) == hash) {
        return cell;
      }
    }
  }

  /** Grows the table until it has room for this many keys. */
  private long[] tableFor(int count) {
    long[] old = cells;
    int length = old.length;
    while (count > length / 4 * 3) {
      length *= 4;
    }
    if (length == old.length) {
      return old;
    }
    long[] table = new long[length];
    for (long cell : old) {
      if (cell != 0) {
        table[slotOf(hashOf(cell), table)] = cell;
      }
    }
    cells = table;
    return table;
  }

  private int offsetOf(long entry) {
    return frameOffsets[(char) entry - 1];
  }

  private static long hashOf(long entry) {
    return entry >> Character.SIZE;
  }

  private static int slotOf(long hash, long[] table) {
    int at = ShortHash.slot(hash, table.length);
    while (table[at] != 0 && hashOf(table[at]) != hash) {
      at = next(at, table);
    }
    return at;
  }

  private static int next(int at, long[] table) {
    return (at + 1) & (table.length - 1);
  }
}
