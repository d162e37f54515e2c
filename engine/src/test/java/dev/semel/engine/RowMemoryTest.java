package dev.semel.engine;

import static dev.semel.engine.TestGroup.body;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Effect;
import dev.semel.primary.port.Limits;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupReply.Problem;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node that has no memory to spare for rows. */
class RowMemoryTest {
  private final TestGroup group = new TestGroup(1);
  private final Scripted app = new Scripted(group);

  @BeforeEach
  void start() {
    group.limits = Limits.DEFAULT.withMemory(8 << 20, 0, 0);
    group.newView();
  }

  @Test
  void commandsAreRefusedWhileTooManyRowsAwaitACheckpointAndReadsGoOn() {
    put("small", 7);
    int taken = 0;
    while (taken < 100 && put("large " + taken, new byte[500_000]) instanceof GroupReply.Done) {
      taken++;
      group.tick();
    }

    assertThat(taken).as("the rows that fit in 4 MiB").isBetween(4, 9);
    assertThat(put("refused", 1))
        .isEqualTo(
            new GroupReply.Failure(
                Problem.OVERLOADED,
                "too many rows and effects of this group wait for a checkpoint"));
    assertThat(get("small")).isEqualTo("7");

    group.checkpoint();
    group.tick();
    assertThat(put("taken", 1)).isInstanceOf(GroupReply.Done.class);
  }

  @Test
  void aRowFromTheLastViewIsNotUncoveredWhenItsLaterValueLeavesMemory() {
    group.limits = Limits.DEFAULT.withMemory(1 << 20, 2 << 20, 1 << 10);
    group.newView();
    put("row", 1);
    group.newView();
    put("row", 2);
    for (int i = 0; i < 1_000; i++) {
      put("other " + i, new byte[100]);
    }

    group.checkpoint();
    group.tick();
    assertThat(get("row")).isEqualTo("2");
  }

  @Test
  void anOutcomeDoesNotAskTheStoreForARowThatItsCommandFoundAbsent() {
    AtomicInteger storeReads = new AtomicInteger();
    group.rows.cold = () -> storeReads.incrementAndGet() < 0;
    app.onOutcome = (tx, _) -> tx.put("state", tx.get("state", Integer.class).orElse(0) + 1);
    group.backupsAnswer = false;
    group.ask(
        app.command(
            tx -> {
              tx.emit(Effect.call("pay", "", 0).then(Scripted.OUTCOME, ""));
              return tx.get("state", Integer.class).isPresent();
            }));

    storeReads.set(0);
    group.backupsAnswer = true;
    group.drain();
    assertThat(get("state")).isEqualTo("1");
    assertThat(storeReads).hasValue(0);
  }

  @Test
  void aRunSeesItsOwnWritesHoweverManyRecordsItUses() {
    GroupReply reply =
        group.ask(
            app.command(
                tx -> {
                  for (int i = 1; i <= 20; i++) {
                    tx.put("sum " + i, tx.get("sum " + i / 2, Integer.class).orElse(0) + 1);
                    tx.put("sum " + i, tx.get("sum " + i, Integer.class).orElseThrow() + 1);
                  }
                  return 0;
                }));

    assertThat(reply).isInstanceOf(GroupReply.Done.class);
    assertThat(get("sum 20")).isEqualTo("10");
  }

  private GroupReply put(String name, Object value) {
    return group.ask(
        app.command(
            tx -> {
              tx.put(name, value);
              return 0;
            }));
  }

  private String get(String name) {
    return body(group.ask(app.query((records, _) -> records.get(name, Integer.class).get())));
  }
}
