package dev.semel.storage.blocks;

import dev.semel.storage.blockfile.BlockFolder;
import java.util.ArrayDeque;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Lends a {@link BlockSearch} to each thread that reads one group. A search that stays with its
 * group seldom has to load another dictionary.
 */
final class BlockSearches implements AutoCloseable {
  private static final int MOST_IDLE = 2;

  private final BlockFolder folder;
  private final ArrayDeque<BlockSearch> idle = new ArrayDeque<>();
  private boolean closed;

  BlockSearches(BlockFolder folder) {
    this.folder = folder;
  }

  <T extends @Nullable Object> T use(Function<BlockSearch, T> action) {
    BlockSearch search = take();
    try {
      return action.apply(search);
    } finally {
      giveBack(search);
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    idle.forEach(BlockSearch::close);
    idle.clear();
  }

  private synchronized BlockSearch take() {
    return idle.isEmpty() ? new BlockSearch(folder) : idle.pop();
  }

  private synchronized void giveBack(BlockSearch search) {
    if (closed || idle.size() == MOST_IDLE) {
      search.close();
    } else {
      idle.push(search);
    }
  }
}
