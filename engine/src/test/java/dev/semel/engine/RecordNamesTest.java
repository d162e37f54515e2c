package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.app.json.ValueJson;
import dev.semel.primary.port.Limits;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordNamesTest {
  private final TestGroup group = new TestGroup(1);
  private final Scripted app = new Scripted(group);

  RecordNamesTest() {
    group.newView();
  }

  @Test
  void aHandlerSeesItsOwnWritesInTheOrderOfCodePoints() {
    app.run(tx -> List.of("", "a1", "a2", "a\uFFFD", "b").forEach(name -> tx.put(name, 1)));
    group.ask(
        app.command(
            "anna",
            tx -> {
              tx.put("a0", 1);
              return 0;
            }));

    GroupReply reply =
        group.ask(
            app.command(
                tx -> {
                  tx.delete("a1");
                  tx.put("a\uD83D\uDE00", 1, Duration.ofHours(1));
                  return List.of(
                      tx.names("a", null, 3),
                      tx.names("", null, 2),
                      tx.names("", "a2", 1),
                      tx.names("a", "b", 9));
                }));

    assertThat(ValueJson.read(((GroupReply.Done) reply).body(), String[][].class))
        .isDeepEqualTo(
            new String[][] {{"a2", "a\uFFFD", "a\uD83D\uDE00"}, {"", "a2"}, {"a\uFFFD"}, {}});
  }

  @Test
  void aRecordThatHasExpiredIsNotListed() {
    app.run(tx -> tx.put("brief", 1, Duration.ofSeconds(1)));
    GroupRequest list = app.query((records, _) -> records.names("", null, 9));
    assertThat(TestGroup.body(group.ask(list))).contains("brief");

    group.runSeconds(8);

    assertThat(TestGroup.body(group.ask(list))).isEqualTo("[]");
  }

  /**
   * Each run compares its list with what it can read, while writes and checkpoints overtake its
   * reads of the store.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void aListIsExactWhateverHappensWhileItIsRead(int seed) {
    Random random = new Random(seed);
    List<String> all = IntStream.range(1000, 1600).mapToObj(String::valueOf).toList();
    group.limits = Limits.DEFAULT.withMemory(1 << 24, 1 << 28, seed % 2 == 0 ? 0 : 1 << 26);
    for (int round = 0; round < 40; round++) {
      if (random.nextInt(3) == 0) {
        group.newView();
      } else {
        group.freeze(Duration.ofSeconds(random.nextInt(20)));
      }
      change(random, all);
      group.heldReads = new ArrayList<>();
      int from = random.nextInt(all.size());
      int limit = random.nextInt(1, 400);
      var reply =
          group.submit(
              app.query(
                  (records, _) ->
                      records
                          .names("1", all.get(from), limit)
                          .equals(
                              all.stream()
                                  .skip(from + 1L)
                                  .filter(it -> records.get(it, byte[].class).isPresent())
                                  .limit(limit)
                                  .toList())));
      for (int step = 0; step < 8; step++) {
        group.drain();
        List<Runnable> reads = List.copyOf(group.heldReads);
        group.heldReads.clear();
        group.submit(someChanges(random, all));
        reads.forEach(Runnable::run);
        maybeCheckpoint(random);
      }
      List<Runnable> reads = group.heldReads;
      group.heldReads = null;
      reads.forEach(Runnable::run);
      group.run(Duration.ofMillis(50));
      assertThat(TestGroup.body(reply.getNow(null))).as("round " + round).isEqualTo("true");
    }
  }

  private void change(Random random, List<String> all) {
    group.ask(someChanges(random, all));
    maybeCheckpoint(random);
  }

  private void maybeCheckpoint(Random random) {
    if (random.nextInt(4) == 0) {
      group.checkpoint();
    }
    group.tick();
  }

  private GroupRequest someChanges(Random random, List<String> all) {
    int[] draws = random.ints(random.nextInt(200), 0, 4 * all.size()).toArray();
    return app.command(
        tx -> {
          for (int draw : draws) {
            String name = all.get(draw / 4);
            switch (draw % 4) {
              case 0 -> tx.put(name, 1);
              case 1 -> tx.put(name, 1, Duration.ofHours(1));
              default -> tx.delete(name);
            }
          }
          return 0;
        });
  }
}
