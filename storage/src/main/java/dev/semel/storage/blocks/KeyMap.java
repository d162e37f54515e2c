package dev.semel.storage.blocks;

import dev.semel.storage.blockfile.BlockFile;
import dev.semel.storage.blockfile.IndexedFile;
import dev.semel.storage.blockfile.ShortHash;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Says which of up to 64 sealed files may list a hash, in three to five bytes a key, so that a
 * primary knows a key to be absent without reading anything. A hash chooses a slot. For each file
 * that lists the hash, that slot has a cell with 16 other bits of it and the file's place. An
 * absent hash matches once in 2,800 times if all the files are full, and less often if not.
 *
 * <p>A map never changes. The next one copies its cells and reads only the new files' indexes, so
 * sealing a file costs no more in a large bucket. See journal/decisions/storage/large-stores.md.
 */
final class KeyMap {
  static final int MOST_FILES = Long.SIZE;

  private static final int CELL_BYTES = Character.BYTES + Byte.BYTES;
  private static final int MOST_SLOTS = 1 << 18;

  /** A small map gets four times the slots when they hold more than this, and is read again. */
  private static final int CELLS_A_SLOT = 8;

  private final List<BlockFile> files;

  /** Each slot's first cell, and last the number of cells. */
  private final int[] starts;

  /** With a spare one at the end, for {@link #prefetch}. */
  private final char[] marks;

  private final byte[] places;

  /** The earlier map, if there is one, has as many slots and covers the first of the files. */
  private KeyMap(List<IndexedFile> sealed, int slots, @Nullable KeyMap earlier) {
    files = sealed.stream().map(IndexedFile::file).toList();
    int known = earlier == null ? 0 : earlier.files.size();
    List<long[]> added = sealed.stream().skip(known).map(KeyMap::hashesOf).toList();

    int[] next = new int[slots];
    int cells = earlier == null ? 0 : earlier.places.length;
    for (long[] ofFile : added) {
      cells += ofFile.length;
      for (long hash : ofFile) {
        next[ShortHash.slot(hash, slots)]++;
      }
    }
    starts = new int[slots + 1];
    marks = new char[cells + 1];
    places = new byte[cells];
    for (int slot = 0; slot < slots; slot++) {
      int kept = earlier == null ? 0 : earlier.copySlot(slot, marks, places, starts[slot]);
      starts[slot + 1] = starts[slot] + kept + next[slot];
      next[slot] = starts[slot] + kept;
    }
    for (int i = 0; i < added.size(); i++) {
      for (long hash : added.get(i)) {
        int at = next[ShortHash.slot(hash, slots)]++;
        marks[at] = (char) hash;
        places[at] = (byte) (known + i);
      }
    }
  }

  /** The map of these files. An earlier one saves reading those that it shares with them. */
  static KeyMap of(List<IndexedFile> sealed, @Nullable KeyMap earlier) {
    List<BlockFile> files = sealed.stream().map(IndexedFile::file).toList();
    int slots = slotsFor(files.stream().mapToLong(BlockFile::keys).sum());
    if (earlier == null
        || earlier.slots() != slots
        || !earlier.files.equals(files.subList(0, Math.min(earlier.files.size(), files.size())))) {
      return new KeyMap(sealed, slots, null);
    }
    return earlier.files.size() == files.size() ? earlier : new KeyMap(sealed, slots, earlier);
  }

  static long bytesFor(long keys) {
    return keys * CELL_BYTES + (long) slotsFor(keys) * Integer.BYTES;
  }

  /** Begins to load a hash's slot into the processor's cache. The result means nothing. */
  int prefetch(long hash) {
    int slot = ShortHash.slot(hash, slots());
    return marks[starts[slot]] + marks[starts[slot + 1]];
  }

  /** A bit for each file that may list the hash. The lowest is the first file's. */
  long filesWith(long hash) {
    int slot = ShortHash.slot(hash, slots());
    long found = 0;
    for (int at = starts[slot], end = starts[slot + 1]; at < end; at++) {
      if (marks[at] == (char) hash) {
        found |= 1L << places[at];
      }
    }
    return found;
  }

  private int slots() {
    return starts.length - 1;
  }

  private int copySlot(int slot, char[] toMarks, byte[] toPlaces, int at) {
    int count = starts[slot + 1] - starts[slot];
    System.arraycopy(marks, starts[slot], toMarks, at, count);
    System.arraycopy(places, starts[slot], toPlaces, at, count);
    return count;
  }

  private static int slotsFor(long keys) {
    int slots = 1;
    while (slots < MOST_SLOTS && keys > (long) slots * CELLS_A_SLOT) {
      slots *= 4;
    }
    return slots;
  }

  private static long[] hashesOf(IndexedFile sealed) {
    LongArrayList hashes = new LongArrayList(sealed.file().keys());
    sealed.index().forEachHash(hashes::add);
    hashes.trim();
    return hashes.elements();
  }
}
