package dev.semel.engine.outbox.limit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MemoryShareTest {
  private static final long MEGABYTE = 1 << 20;

  private final MemoryShare.Pool pool = new MemoryShare.Pool();
  private final List<MemoryShare> queues =
      Stream.generate(() -> new MemoryShare(pool, 100 * MEGABYTE)).limit(10).toList();

  /** Starts calls of a megabyte each until there is no room, and returns how many. */
  private static int fill(MemoryShare queue) {
    int calls = 0;
    for (; queue.hasRoomForCall(); calls++) {
      queue.add(MEGABYTE);
      queue.addActive(MEGABYTE);
    }
    return calls;
  }

  @Test
  void aHotQueueMayUseTheWholeBudgetForCallsAndTheOthersStillHaveTheirParts() {
    assertThat(fill(queues.getFirst())).isEqualTo(100);
    assertThat(fill(queues.getLast())).isEqualTo(5);
  }
}
