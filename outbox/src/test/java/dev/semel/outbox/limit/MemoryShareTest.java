package dev.semel.outbox.limit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.primary.state.MemoryBudget;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MemoryShareTest {
  private static final long MEGABYTE = 1 << 20;

  private final MemoryBudget budget = new MemoryBudget(200 * MEGABYTE);
  private final List<MemoryShare> queues =
      Stream.generate(() -> new MemoryShare(budget, 10)).limit(10).toList();

  @Test
  void answersThatAwaitTheirHandlersTakeTheRoomOfThoseToCome() {
    MemoryShare queue = queues.getFirst();
    assertThat(queue.couldKeep(3 * MEGABYTE, 0)).isTrue();
    queue.addAnswer(3 * MEGABYTE);
    assertThat(queue.couldKeep(3 * MEGABYTE, 0)).isFalse();
  }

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
  void aHotQueueMayUseMostOfTheBudgetForCallsAndTheOthersStillHaveTheirParts() {
    assertThat(fill(queues.getFirst())).isEqualTo(150);
    assertThat(fill(queues.getLast())).isEqualTo(5);
  }
}
