package dev.semel.storage.blocks;

import java.util.ArrayDeque;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Lends each reading thread a {@link BlockSearch}, and frees them all at the end. */
final class BlockSearches implements AutoCloseable {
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
    idle.push(search);
    if (closed) {
      close();
    }
  }
}
