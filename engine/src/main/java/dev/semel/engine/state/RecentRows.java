package dev.semel.engine.state;

import dev.semel.rows.Change;
import dev.semel.rows.ChangeTable;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a primary has lately written or read, in generations. The oldest is dropped whole,
 * once the store has all that was written to it.
 */
final class RecentRows {
  /** An outcome usually comes within two seconds of the rows that its handler needs. */
  private static final int KEEP_TICKS = 200;

  private record Generation(ChangeTable rows, long lastOp, long endedAtTick) {}

  private final RandomGenerator random;
  private final long generationBytes;

  /** Oldest first. */
  private final List<Generation> ended = new ArrayList<>();

  private ChangeTable current;
  private long ticks;
  private long startedAtTick;

  RecentRows(ChangeTable inherited, long inheritedOp, long cachedBytes, RandomGenerator random) {
    this.random = random;
    generationBytes = cachedBytes / 2;
    current = new ChangeTable(random.nextLong(), 0);
    ended.add(new Generation(inherited, inheritedOp, 0));
  }

  @Nullable Change find(byte[] key) {
    Change row = current.find(key);
    for (int i = ended.size() - 1; row == null && i >= 0; i--) {
      row = ended.get(i).rows().find(key);
    }
    return row;
  }

  void put(byte[] key, byte @Nullable [] value, long bucket) {
    current.put(new Change(key, value, bucket, Change.NOTHING));
  }

  void tick(long tipOp, long checkpointOp) {
    ticks++;
    if (current.heapBytes() >= generationBytes && ticks - startedAtTick >= KEEP_TICKS) {
      ended.add(new Generation(current, tipOp, ticks));
      current = new ChangeTable(random.nextLong(), current.size());
      startedAtTick = ticks;
    }
    if (!ended.isEmpty()
        && ended.getFirst().lastOp() <= checkpointOp
        && ticks - ended.getFirst().endedAtTick() >= KEEP_TICKS / 2) {
      ended.removeFirst();
    }
  }
}
