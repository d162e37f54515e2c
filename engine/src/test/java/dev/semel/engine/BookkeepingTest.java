package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.ReservedNames;
import dev.semel.api.Transaction;
import dev.semel.app.HandlerLimits;
import dev.semel.format.AppKey;
import dev.semel.primary.request.GroupReply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What the libraries write for themselves uses up none of an application's limits. */
class BookkeepingTest extends QueueFixture {
  @Test
  void aTimerKeepsItsChainsRecordHoweverManyTheLibrariesHaveUsed() {
    List<Boolean> found = new ArrayList<>();
    app.onOutcome = (tx, _) -> tx.schedule("timer", Duration.ofSeconds(100), "later", 0);
    later = tx -> found.add(tx.get("paper", Integer.class).isPresent());
    group.newView();

    app.run(
        tx -> {
          tx.put("paper", 0, Duration.ofSeconds(1));
          IntStream.range(0, 100).forEach(i -> events.emit(tx, call("event" + i)));
          tx.emit(call("own").then(Scripted.OUTCOME));
        });
    pass(110);

    assertThat(found).endsWith(true);
  }

  @Test
  void theLargestJoinOfStepsWithLargeUndosIsUndone() {
    assertThatAJoinIsUndone(64 << 10);
  }

  @Test
  @ExpectedToFail("Known issue: joined-undos-outgrow-an-entry")
  void theLargestJoinOfStepsWithTheLargestUndosIsUndone() {
    assertThatAJoinIsUndone(256 << 10);
  }

  private void assertThatAJoinIsUndone(int undoBytes) {
    undo = call("u".repeat(undoBytes));
    group.newView();
    app.run(tx -> steps.start(tx, Collections.nCopies(32, step.with(call("hold")))));
    pass(3);

    app.run(tx -> saga.undo(tx));
    pass(10);

    assertThat(actions().stream().filter(it -> it.length() == undoBytes).count()).isEqualTo(32);
  }

  /** Their framing is not counted, and so many could take an entry past its limit. */
  @Test
  void aLibrarysOutcomeRunMayNotFillItsLargerLimitWithTinyRecords() {
    int each = AppKey.of("shop", "ann").prefix().length + 3;
    onEvent =
        (tx, _) -> {
          for (int i = 0; i < (4 * HandlerLimits.DECISION_BYTES - 1000) / each; i++) {
            String name = "" + (char) (i & 127) + (char) (i >> 7 & 127) + (char) (i >> 14);
            tx.put(name, new byte[0], Duration.ofDays(1L << 30));
          }
        };
    group.newView();

    app.run(tx -> events.emit(tx, call("event")));
    pass(1);

    assertThat(group.warnings).anyMatch(it -> it.contains("~sequence/events"));
    assertThat(group.log).allMatch(entry -> entry.body().length < 1000);
  }

  @Test
  void aHistorysLineCountsTowardsNoRunsLimit() {
    group.newView();

    GroupReply reply =
        app.run(
            tx -> {
              tx.put("large", new byte[HandlerLimits.DECISION_BYTES - 100]);
              writeLine(tx);
            });

    assertThat(reply).isInstanceOf(GroupReply.Done.class);
  }

  @Test
  void aHistorysLineHoldsNoDeletionBackOnAFullDisk() {
    app.destinations = Set.of();
    group.newView();
    app.run(tx -> tx.put("small", 1));
    group.shortOfRoom = true;

    GroupReply reply =
        app.run(
            tx -> {
              tx.delete("small");
              writeLine(tx);
            });

    assertThat(reply).isInstanceOf(GroupReply.Done.class);
  }

  private static void writeLine(Transaction tx) {
    tx.put(ReservedNames.NEW_LINE, "x".repeat(500), Duration.ofDays(1));
  }
}
