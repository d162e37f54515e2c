package dev.semel.engine;

import static dev.semel.engine.CommandsTest.problem;
import static dev.semel.engine.TestGroup.body;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.semel.api.Effect;
import dev.semel.api.Records;
import dev.semel.api.Transaction;
import dev.semel.app.WriteSet;
import dev.semel.base.ThreadAbandoned;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupReply.Problem;
import dev.semel.primary.request.GroupRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A run that is left behind fails alone: the rest of its turn is done without its stack. */
class StuckRunsTest {
  private final TestGroup group = new TestGroup(1);
  private final Scripted app = new Scripted(group);

  /** What each run met when it used its records after it had woken. */
  private final List<Throwable> lateUses = new ArrayList<>();

  StuckRunsTest() {
    group.newView();
  }

  @AfterEach
  void noRunThatWokeReachedItsRecords() {
    assertThat(lateUses)
        .isNotEmpty()
        .allSatisfy(it -> assertThat(it).hasMessageContaining("left behind"));
  }

  @Test
  void theRequestsBeforeAndAfterItInTheTurnAreServed() {
    var before = group.submit(app.command("bob", tx -> add(tx, 1)));
    var command = group.submit(app.command(tx -> add(tx, 10) + stick(tx)));
    var query = group.submit(app.query("cy", (records, _) -> stick(records)));
    var after = group.submit(app.command("bob", tx -> add(tx, 100)));
    group.drain();

    assertThat(body(before.getNow(null))).isEqualTo("1");
    assertThat(problem(command.getNow(null))).isEqualTo(Problem.HANDLER_FAILED);
    assertThat(problem(query.getNow(null))).isEqualTo(Problem.HANDLER_FAILED);
    assertThat(body(after.getNow(null))).isEqualTo("101");
    assertThat(body(group.ask(app.query((records, _) -> sum(records))))).isEqualTo("0");
  }

  @Test
  void itsOutcomeIsKeptAndWhatItEmittedIsNot() {
    app.onOutcome =
        (tx, _) -> {
          tx.emit(Effect.call("ship", "", lateUses.size()));
          if (lateUses.isEmpty()) {
            stick(tx);
          }
        };
    app.run(tx -> tx.emit(Effect.call("pay", "", 0).then(Scripted.OUTCOME, "")));
    group.runSeconds(180);
    assertThat(group.services.get("ship").actions).isEmpty();
    var listed = (GroupReply.BarList) group.ask(new GroupRequest.ListBars());
    group.ask(new GroupRequest.LiftBar(listed.bars().getFirst().id()));
    group.runSeconds(180);

    assertThat(group.services.get("ship").actions).containsExactly("1");
  }

  @Test
  void otherWorkThatWaitedForTheSameRowGoesOn() {
    app.run(tx -> add(tx, 1));
    group.checkpoint();
    group.rows.cold = () -> true;
    group.newView();
    var stuck = group.submit(app.query((records, _) -> sum(records) + stick(records)));
    var other = group.submit(app.command(tx -> add(tx, 1)));
    group.drain();

    assertThat(problem(stuck.getNow(null))).isEqualTo(Problem.HANDLER_FAILED);
    assertThat(body(other.getNow(null))).isEqualTo("2");
  }

  @Test
  void aHandOverLogsWhatWasDecidedBeforeIt() {
    var before = group.submit(app.command(tx -> add(tx, 1)));
    var stuck = group.submit(app.command("bob", this::stick));
    TestGroup.untilItReturns(group.primary::quiesce);
    group.drain();
    group.newView();

    assertThat(body(before.getNow(null))).isEqualTo("1");
    assertThat(problem(stuck.getNow(null))).isEqualTo(Problem.HANDLER_FAILED);
    assertThat(app.read("sum")).isEqualTo("1");
  }

  @Test
  void itsClientIsAnsweredIfTheHostEndsMeanwhile() {
    var stuck = group.submit(app.command(this::stick));
    assertThat(ThreadAbandoned.ends(group.primary::flush)).isTrue();
    group.primary.close();

    assertThat(stuck).isCompleted();
  }

  @Test
  void oneThatWakesDuringALaterRunChangesNothingOfIt() throws Exception {
    CompletableFuture<Void> isStuck = new CompletableFuture<>();
    CompletableFuture<Void> wakes = new CompletableFuture<>();
    group.submit(
        app.command(
            tx -> {
              add(tx, 1);
              stick(tx);
              isStuck.complete(null);
              wakes.join();
              tx.put("sum", 666);
              return 0;
            }));
    var abandoned = CompletableFuture.supplyAsync(() -> ThreadAbandoned.ends(group.primary::flush));
    isStuck.get(1, TimeUnit.MINUTES);

    var later =
        group.submit(
            app.command(
                "bob",
                tx -> {
                  add(tx, 5);
                  wakes.complete(null);
                  assertThat(abandoned.join()).isTrue();
                  return sum(tx);
                }));
    group.drain();

    assertThat(body(later.getNow(null))).isEqualTo("5");
    assertThat(body(group.ask(app.query("bob", (records, _) -> sum(records))))).isEqualTo("5");
  }

  /** Does what the watchdog does to a stuck run, and then wakes. */
  private int stick(Records records) {
    ((WriteSet<?>) records).tryLeaveBehind();
    lateUses.add(catchThrowable(() -> records.get("unread", Integer.class)));
    return 0;
  }

  private static int add(Transaction tx, int amount) {
    tx.put("sum", sum(tx) + amount);
    return sum(tx);
  }

  private static int sum(Records records) {
    return records.get("sum", Integer.class).orElse(0);
  }
}
