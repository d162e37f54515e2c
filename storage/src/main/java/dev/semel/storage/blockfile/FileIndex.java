package dev.semel.storage.blockfile;

import java.util.function.IntConsumer;
import java.util.function.LongConsumer;

/** Finds a file's frames by the {@link ShortHash} of a key in them. Any thread may call. */
public sealed interface FileIndex permits OpenIndex, SortedIndex {
  int ABSENT = -1;

  /** The offset of the last frame before {@code limit} that lists a hash, or {@link #ABSENT}. */
  int lastBefore(long hash, int limit, FileBytes files);

  /** Gives the offset of each frame that lists a hash in a range, in no order and with repeats. */
  void forEachBetween(long leastHash, long greatestHash, IntConsumer offsets);

  /** The offsets of the frames that hold dictionaries, in order. */
  int[] dictionaries();

  /** Gives each hash once. It may give those of blocks that are added meanwhile. */
  void forEachHash(LongConsumer action);
}
