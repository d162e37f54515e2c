package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PagingThroughNamesTest {
  private final TestGroup group = new TestGroup(1);
  private final Scripted app = new Scripted(group);

  @Test
  void aRunKeepsThePagesThatItHasReadWhileItWaitsForTheNext() {
    group.newView();
    String stem = "n".repeat(200);
    for (int page = 0; page < 12; page++) {
      int first = 1000 * page;
      app.run(tx -> IntStream.range(first, first + 1000).forEach(i -> tx.put(stem + i, 1)));
    }
    group.checkpoint();
    group.newView();
    group.heldReads = new ArrayList<>();
    var reply =
        group.submit(
            app.query(
                (records, _) -> {
                  List<String> all = new ArrayList<>();
                  while (all.addAll(
                      records.names("", all.isEmpty() ? null : all.getLast(), 1000))) {}
                  return all.size();
                }));
    for (int tick = 0; tick < 1000 && !reply.isDone(); tick++) {
      group.run(Duration.ofMillis(10));
      group.heldReads.forEach(Runnable::run);
      group.heldReads.clear();
    }

    assertThat(TestGroup.body(reply.getNow(null))).isEqualTo("12000");
  }
}
