package dev.semel.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.host.runtime.StoreReaders;
import dev.semel.host.runtime.TimedTasks;
import dev.semel.primary.port.ReadLane;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StoreReadersTest {
  private final ArrayDeque<Runnable> pool = new ArrayDeque<>();
  private final StoreReaders readers = new StoreReaders(new TimedTasks(pool::add, () -> 0));

  @Test
  void aFullLanePutsNoMoreThanItsThreadsInFrontOfAnotherRead() {
    List<Integer> order = new ArrayList<>();
    IntStream.range(0, 100).forEach(i -> readers.of(ReadLane.QUERIES).execute(() -> order.add(i)));
    readers.tasks().execute(() -> order.add(-1));
    while (!pool.isEmpty()) {
      pool.remove().run();
    }

    assertThat(order.indexOf(-1)).isEqualTo(ReadLane.QUERIES.threads);
    assertThat(order).filteredOn(it -> it >= 0).hasSize(100).isSorted();
  }
}
