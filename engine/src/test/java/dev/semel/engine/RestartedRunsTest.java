package dev.semel.engine;

import static dev.semel.engine.CommandsTest.problem;
import static dev.semel.engine.TestGroup.body;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Effect;
import dev.semel.api.Records;
import dev.semel.api.Transaction;
import dev.semel.engine.request.GroupReply.Problem;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** No row is in memory, so a run starts afresh at each record that it has not named before. */
class RestartedRunsTest {
  private static final ThreadLocal<Records> CURRENT = new ThreadLocal<>();

  private static final class Lazy {
    static final int BALANCE = CURRENT.get().get("balance", Integer.class).orElseThrow();
  }

  private final TestGroup group = new TestGroup(1);
  private final Scripted app = new Scripted(group);
  private int runs;

  RestartedRunsTest() {
    group.newView();
    group.ask(
        app.command(
            tx -> {
              tx.put("balance", 100);
              return 0;
            }));
    group.checkpoint();
    group.rows.cold = () -> true;
    group.newView();
  }

  @Test
  void aCommandThatWritesUnderAFreshNameCommitsOnce() {
    String name =
        body(
            group.ask(
                app.command(
                    tx -> {
                      tx.put(freshName(), 7, Duration.ofDays(1));
                      return runs;
                    })));
    group.checkpoint();
    group.newView();
    assertThat(read("entry/" + name)).isEqualTo("7");
    assertThat(read("entry/1")).isEqualTo("0");
  }

  @Test
  void oneThatFirstChecksItsFreshNameStillSeesEveryRecordThatExists() {
    assertThat(body(group.ask(app.command(this::book)))).isEqualTo("101");
    assertThat(read("balance")).isEqualTo("101");
  }

  @Test
  void soDoQueriesAndOutcomeHandlers() {
    assertThat(
            body(
                group.ask(
                    app.query((records, _) -> records.get(freshName(), Integer.class).isEmpty()))))
        .isEqualTo("true");

    app.onOutcome = (tx, _) -> book(tx);
    group.ask(
        app.command(
            tx -> {
              tx.emit(Effect.call("pay", "", 0).then(Scripted.OUTCOME, ""));
              return 0;
            }));
    group.runSeconds(1);
    assertThat(read("balance")).isEqualTo("101");
  }

  @Test
  void aCommandWithTooManyFreshNamesIsRefusedAndEnds() {
    var reply =
        group.ask(
            app.command(
                tx -> {
                  String prefix = freshName();
                  for (int i = 0; i < 300; i++) {
                    tx.put(prefix + "/" + i, i);
                  }
                  return 0;
                }));
    assertThat(problem(reply)).isEqualTo(Problem.OVERLOADED);
  }

  @Test
  void aStaticInitialiserIsNotUnwound() {
    var query =
        app.query(
            (records, _) -> {
              CURRENT.set(records);
              return Lazy.BALANCE;
            });
    assertThat(body(group.ask(query))).isEqualTo("100");
  }

  private int book(Transaction tx) {
    String name = freshName();
    if (tx.get(name, Integer.class).isEmpty()) {
      tx.put(name, 1);
    }
    int balance = tx.get("balance", Integer.class).orElse(0) + 1;
    tx.put("balance", balance);
    return balance;
  }

  private String freshName() {
    if (++runs > 100) {
      throw new IllegalStateException("the run is started again without end");
    }
    return "entry/" + runs;
  }

  private String read(String name) {
    return body(group.ask(app.query((records, _) -> records.get(name, Integer.class).orElse(0))));
  }
}
