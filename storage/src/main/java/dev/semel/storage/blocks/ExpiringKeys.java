package dev.semel.storage.blocks;

import dev.semel.rows.Block;
import dev.semel.rows.RowHash;
import dev.semel.storage.blockfile.IndexedFile;
import dev.semel.storage.blockfile.ShortHash;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One filter over all of a group's blocks, which a primary asks before the {@link BlockFilter}.
 * Most of its look-ups are of new keys, and this answers them with one miss of the cache, where
 * that takes several for each bucket. Keys that have expired stay in it until it is full, and is
 * built again. See journal/decisions/storage/one-filter-for-new-keys.md.
 *
 * <p>Any thread may ask it. It has every key of each state that is published after it.
 */
final class ExpiringKeys {
  /** About one absent key in a hundred passes a new filter. */
  private static final int FIRST_KEYS_A_WORD = 5;

  /** About one in twenty passes by then. */
  private static final int MOST_KEYS_A_WORD = 9;

  /** A group that grows from nothing should not need a new filter every second. */
  private static final int LEAST_WORDS = 256;

  private static final int HASHES_A_BATCH = 4_096;

  private record Filter(RowHash rowHash, KeyFilter keys) {}

  private volatile @Nullable Filter filter;
  private @Nullable Filter building;

  /** False only if no block names the key. */
  boolean mayName(byte[] key) {
    Filter present = filter;
    return present == null
        || present.keys.mayContain(spread(ShortHash.of(present.rowHash.of(key))));
  }

  /** Whether a state should get a new filter. One with rows of two hashes gets none. */
  boolean needsFilter(GroupState state) {
    Filter present = filter;
    return state.rowHashes().size() == 1
        && (present == null || present.keys.hasMoreThan(MOST_KEYS_A_WORD));
  }

  /** The heap that its filter takes, with the next one if that is due. */
  long bytes(GroupState state) {
    Filter present = filter;
    return (present == null ? 0 : present.keys.bytes())
        + (needsFilter(state) ? wordsFor(state) * Long.BYTES : 0);
  }

  /** Call it before a state with these blocks is published. */
  synchronized void add(List<Block> blocks) {
    if (filter == null && building == null) {
      return;
    }
    Batch batch = new Batch(filter, building);
    for (Block block : blocks) {
      for (int i = 0; i < block.keyCount(); i++) {
        batch.add(ShortHash.of(block.hash(i)));
      }
    }
    batch.flush();
  }

  /** Call it before any state is published. */
  synchronized void keepOnlyFor(List<RowHash> rowHashes) {
    Filter any = building == null ? filter : building;
    if (any != null && !rowHashes.stream().allMatch(any.rowHash::equals)) {
      drop();
    }
  }

  synchronized void drop() {
    filter = null;
    building = null;
  }

  /**
   * Begins a filter while nothing changes the state, and returns the long rest of the work. The
   * state's files must be held until that has run.
   */
  synchronized Runnable beginFilter(GroupState state) {
    if (!needsFilter(state)) {
      return () -> {};
    }
    Filter next = new Filter(state.rowHashes().getFirst(), KeyFilter.ofWords(wordsFor(state)));
    building = next;
    return () -> fill(next, state.indexedFiles());
  }

  private void fill(Filter next, List<IndexedFile> files) {
    Batch batch = new Batch(next, null);
    files.forEach(file -> file.index().forEachHash(batch::add));
    batch.flush();
    synchronized (this) {
      if (next.equals(building)) {
        filter = next;
        building = null;
      }
    }
  }

  static long wordsFor(GroupState state) {
    long keys = state.files().stream().mapToLong(it -> it.keys()).sum();
    return LEAST_WORDS + keys / FIRST_KEYS_A_WORD;
  }

  /** The keys of one family share a hash's high bits, by which a filter chooses a word. */
  private static long spread(long hash) {
    long product = hash * 0x9E3779B97F4A7C15L;
    return product ^ product >>> Integer.SIZE;
  }

  /** Adds hashes many at a time, so that their misses overlap and the lock is held briefly. */
  private final class Batch {
    private final @Nullable Filter[] targets;
    private final long[] hashes = new long[HASHES_A_BATCH];
    private int count;

    Batch(@Nullable Filter... targets) {
      this.targets = targets;
    }

    void add(long hash) {
      hashes[count++] = spread(hash);
      if (count == hashes.length) {
        flush();
      }
    }

    void flush() {
      synchronized (ExpiringKeys.this) {
        for (Filter target : targets) {
          if (target != null) {
            target.keys.add(hashes, count);
          }
        }
      }
      count = 0;
    }
  }
}
