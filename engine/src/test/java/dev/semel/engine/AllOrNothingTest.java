package dev.semel.engine;

import static dev.semel.engine.CommandsTest.problem;
import static dev.semel.engine.TestGroup.body;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.semel.api.Effect;
import dev.semel.api.Records;
import dev.semel.api.Refusal;
import dev.semel.api.Transaction;
import dev.semel.app.WriteSet;
import dev.semel.primary.report.Counters.Event;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupReply.Problem;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A handler cannot commit a part of what it set out to do by catching what stopped the rest. */
class AllOrNothingTest {
  private static final List<Consumer<Transaction>> USES =
      List.of(
          tx -> tx.put("b", 1),
          tx -> tx.delete("b"),
          tx -> tx.get("b", Integer.class),
          tx -> tx.emit(Effect.call("pay", "", 2)));

  private final TestGroup group = new TestGroup(1);
  private final Scripted app = new Scripted(group);

  AllOrNothingTest() {
    group.newView();
  }

  @Test
  void aCommandThatUsesItsRecordsOnAnotherThreadFailsWhole() {
    for (Consumer<Transaction> use : USES) {
      GroupReply reply =
          app.run(
              tx -> {
                tx.put("a", 1);
                tx.emit(Effect.call("pay", "", 1));
                elsewhere(tx, () -> use.accept(tx));
              });
      assertThat(problem(reply)).isEqualTo(Problem.HANDLER_FAILED);
    }
    group.drain();
    assertThat(group.services.get("pay").actions).isEmpty();
    assertThat(has("a") || has("b")).isFalse();
  }

  @Test
  void aRefusalOrAQuerysAnswerThatFollowsSuchAUseIsNotGiven() {
    GroupReply refused =
        app.run(
            tx -> {
              elsewhere(tx, () -> tx.get("a", Integer.class));
              throw Refusal.notFound("there is no a");
            });
    GroupReply answered =
        group.ask(
            app.query((records, _) -> elsewhere(records, () -> records.get("a", Integer.class))));
    assertThat(List.of(problem(refused), problem(answered))).containsOnly(Problem.HANDLER_FAILED);
  }

  @Test
  void anOutcomeHandlerFailsWholeToo() {
    app.onOutcome =
        (tx, _) -> {
          tx.put("a", 1);
          elsewhere(tx, () -> tx.put("b", 1));
        };
    app.run(tx -> tx.emit(Effect.call("pay", "", 0).then(Scripted.OUTCOME, "")));
    assertThat(group.engine.counters().get(Event.HANDLER_FAILURE)).isPositive();
    assertThat(has("a") || has("b")).isFalse();
  }

  @Test
  void aTransactionThatOutlivesItsRunNeitherChangesNorFailsALaterOne() {
    List<Transaction> kept = new ArrayList<>();
    app.run(kept::add);
    for (Consumer<Transaction> use : USES) {
      GroupReply reply =
          app.run(
              tx -> {
                tx.put("a", 1);
                assertThat(elsewhere(tx, () -> use.accept(kept.getFirst()))).isFalse();
              });
      assertThat(body(reply)).isEqualTo("0");
    }
    assertThat(group.services.get("pay").actions).isEmpty();
    assertThat(List.of(has("a"), has("b"))).containsExactly(true, false);
  }

  @Test
  void aTransactionThatOutlivesItsRunShowsNothingOfALaterOne() {
    List<Transaction> kept = new ArrayList<>();
    app.run(kept::add);
    List<Throwable> met = new ArrayList<>();
    app.run(
        tx -> {
          tx.put("a", 1);
          met.add(catchThrowable(() -> kept.getFirst().get("a", Integer.class)));
          met.add(catchThrowable(() -> kept.getFirst().put("a", 2)));
          met.add(catchThrowable(() -> kept.getFirst().names("", null, 10)));
          met.add(catchThrowable(() -> kept.getFirst().purge()));
          met.add(catchThrowable(() -> kept.getFirst().unschedule("a")));
          met.add(catchThrowable(() -> kept.getFirst().cancel("a")));
        });
    assertThat(met)
        .hasSize(6)
        .allSatisfy(it -> assertThat(it).hasMessageContaining("has returned"));
    assertThat(app.read("a")).isEqualTo("1");
  }

  @Test
  void catchingTheLimitOnEffectsDoesNotCommitTheFirstOnes() {
    GroupReply reply =
        app.run(
            tx -> {
              try {
                for (int line = 0; line < 100; line++) {
                  tx.emit(Effect.call("pay", "", line));
                }
              } catch (RuntimeException swallowed) {
                tx.put("a", 1);
              }
            });
    assertThat(problem(reply)).isEqualTo(Problem.TOO_LARGE);
    assertThat(group.services.get("pay").actions).isEmpty();
  }

  /** Runs the work on another thread, swallows what it throws, and says whether it ended well. */
  private static boolean elsewhere(Records current, Runnable work) {
    Thread own = Thread.currentThread();
    ((WriteSet<?>) current).confine(() -> own.equals(Thread.currentThread()));
    return CompletableFuture.runAsync(work, Thread::startVirtualThread)
        .handle((_, failure) -> failure == null)
        .join();
  }

  private boolean has(String name) {
    return Boolean.parseBoolean(
        body(group.ask(app.query((records, _) -> records.get(name, byte[].class).isPresent()))));
  }
}
