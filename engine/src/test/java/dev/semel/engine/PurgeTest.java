package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Effect;
import dev.semel.api.Transaction;
import dev.semel.format.AppKey;
import dev.semel.format.SystemTable;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.effect.EffectId;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupReply.Problem;
import dev.semel.primary.request.GroupRequest;
import dev.semel.rows.Erasure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class PurgeTest {
  private static final int RECORDS = 1200;

  private final TestGroup group = new TestGroup(1);
  private final Scripted app = new Scripted(group);

  private String found(String key) {
    return TestGroup.body(
        group.ask(
            app.query(
                key,
                (records, _) ->
                    IntStream.range(0, RECORDS)
                        .filter(i -> records.get("r" + i, String.class).isPresent())
                        .count())));
  }

  private static Object fill(Transaction tx) {
    for (int i = 0; i < RECORDS; i += 2) {
      tx.put("r" + i, "secret");
      tx.put("r" + (i + 1), "secret", Duration.ofDays(1));
    }
    return "secret";
  }

  private static Problem problem(GroupReply reply) {
    return ((GroupReply.Failure) reply).problem();
  }

  private void sweep() {
    group.checkpoint();
    group.runSeconds(2);
  }

  @Test
  void allIsGoneAtOnceAndStaysSoWhicheverPrimarySweeps() {
    group.newView();
    GroupRequest before = app.command(PurgeTest::fill);
    GroupRequest purge =
        app.command(
            tx -> {
              tx.put("r0", "dropped");
              tx.purge();
              tx.put("r1", tx.get("r2", String.class).orElse("kept"));
              return tx.names("", null, 9);
            });
    group.ask(app.command("anna", PurgeTest::fill));
    group.ask(before);
    group.ask(purge);

    for (Runnable step : List.<Runnable>of(() -> {}, group::newView, this::sweep, this::sweep)) {
      step.run();
      assertThat(List.of(found("ann"), found("anna"))).containsExactly("1", "" + RECORDS);
      assertThat(app.read("r1")).contains("kept");
      assertThat(TestGroup.body(group.ask(app.query((it, _) -> it.names("", null, 9)))))
          .isEqualTo("[\"r1\"]");
      assertThat(problem(group.ask(before))).isEqualTo(Problem.PURGED);
      assertThat(TestGroup.body(group.ask(purge))).isEqualTo("[\"r1\"]");
    }
    assertThat(
            group.rows.rows.subMap(SystemTable.PURGES.key().toArray(), SystemTable.PURGES.endKey()))
        .isEmpty();
  }

  @Test
  void aPurgedKeysNextCommandRunsThoughCheckpointsWait() {
    group.newView();
    app.run(Transaction::purge);
    var reply = group.submit(app.command(PurgeTest::fill));
    group.runSeconds(10);
    assertThat(reply).isDone();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSweepWithNoCheckpointFindsStoredAndUnstoredRowsOfEveryKind(boolean failsOver) {
    group.newView();
    app.run(tx -> tx.put("stored", "secret"));
    group.checkpoint();
    GroupRequest before = app.command(PurgeTest::fill);
    group.ask(before);
    group.ask(app.command("anna", PurgeTest::fill));
    app.run(tx -> tx.schedule("t", Duration.ofDays(1), "run", new byte[0]));
    app.run(
        tx -> {
          tx.purge();
          tx.put("kept", 1);
        });
    if (failsOver) {
      group.newView();
    }
    var later = group.submit(app.command(tx -> tx.names("", null, 9)));
    group.runSeconds(7);

    assertThat(later).isDone();
    assertThat(TestGroup.body(later.join())).isEqualTo("[\"kept\"]");
    assertThat(found("anna")).isEqualTo("" + RECORDS);
    assertThat(problem(group.ask(before))).isEqualTo(Problem.PURGED);
    assertThat(group.primary.report().timers().pending()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRefusalThatNoCheckpointHadStoredIsErasedAfterSuchASweep(boolean failsOver) {
    group.startWithPay(DestinationKind.IDEMPOTENCY_KEY);
    group.services.get("pay").instead =
        _ -> FakeServices.response(402, "{}", "idempotent-replayed", "true");
    app.run(tx -> tx.emit(Effect.call("pay", "/secret", 1)));
    group.runSeconds(1);
    app.run(Transaction::purge);
    if (failsOver) {
      group.newView();
    }
    var later = group.submit(app.command(_ -> 0));
    group.runSeconds(7);
    assertThat(later).isDone();
    sweep();
    sweep();

    assertThat(group.report("pay").refused()).isOne();
    assertThat(group.ask(new GroupRequest.ListEffects(null, false, null, 9)))
        .asString()
        .doesNotContain("secret");
  }

  @Test
  void anOperatorSeesNoPurgedRecordBeforeTheSweep() {
    group.newView();
    app.run(PurgeTest::fill);
    app.run(
        tx -> {
          tx.purge();
          List.of("r9", "r1", "other", "r5", "r7").forEach(name -> tx.put(name, "kept"));
        });
    var request = new GroupRequest.ListRecords(AppKey.of("shop", "ann"), "r", "r1", 2);

    for (Runnable step : List.<Runnable>of(() -> {}, group::newView, this::sweep, this::sweep)) {
      step.run();
      var list = (GroupReply.RecordList) group.ask(request);
      assertThat(list.records())
          .extracting(it -> AppKey.nameOf(it.rowKey()))
          .containsExactly("r5", "r7");
      assertThat(list.more()).isTrue();
    }
  }

  @Test
  void aListLeavesOutThePurgingRunsRecordsThatHaveExpired() {
    group.newView();
    app.run(
        tx -> {
          tx.purge();
          tx.put("brief", 1, Duration.ofSeconds(1));
        });
    for (int second = 0; second < 10; second++) {
      group.ask(app.command("bob", _ -> 0));
      group.runSeconds(1);
    }
    GroupRequest both =
        app.query(
            (it, _) -> List.of(it.get("brief", Integer.class).isPresent(), it.names("", null, 9)));
    assertThat(TestGroup.body(group.ask(both))).isEqualTo("[false,[]]");
  }

  @Test
  void aLaterCommandWaitsForTheSweepAndIsNotSwept() {
    group.newView();
    app.run(PurgeTest::fill);
    app.run(Transaction::purge);
    var later = group.submit(app.command(PurgeTest::fill));
    sweep();

    assertThat(later).isDone();
    assertThat(found("ann")).isEqualTo("" + RECORDS);
  }

  @ParameterizedTest
  @EnumSource(DestinationKind.class)
  void unsentCallsAreWithdrawnEvenFromDiskAndOnlyTheRunsOwnHaveOutcomes(DestinationKind kind) {
    group.limits = group.limits.withLittleMemory(4);
    group.startWithPay(kind);
    List<String> heard = new ArrayList<>();
    app.onOutcome = (_, outcome) -> heard.add(outcome.context());
    group.ask(new GroupRequest.SetPaused("pay", true));
    for (int i = 0; i < 20; i++) {
      app.run(tx -> tx.emit(Effect.call("pay", "/a", 1).then(Scripted.OUTCOME, "old")));
      group.checkpoint();
      app.run(tx -> tx.emit(Effect.call("pay", "/b", 1)));
    }
    app.run(
        tx -> {
          tx.emit(Effect.call("pay", "/forget", 2).then(Scripted.OUTCOME, "own"));
          tx.purge();
        });
    group.ask(new GroupRequest.SetPaused("pay", false));
    sweep();
    sweep();

    assertThat(group.services.get("pay").actions).containsExactly("2");
    assertThat(heard).containsOnly("own");
    assertThat(group.report("pay").open()).isZero();
  }

  @Test
  void aCallWithNoHandlerThatClosesLongAfterwardsIsErasedThen() {
    group.startWithPay(DestinationKind.AT_MOST_ONCE);
    group.services.get("pay").losesReply = _ -> true;
    app.run(tx -> tx.emit(Effect.call("pay", "/mail", "secret")));
    group.runSeconds(1);
    app.run(Transaction::purge);
    sweep();
    group.newView();
    group.runSeconds(60);
    sweep();
    int before = Erasure.oldestIn(group.rows, 100).size();

    EffectId id = EffectId.parse("000000c0ffee-0-1-1");
    ServiceAnswer done = new ServiceAnswer(true, 200, new byte[0]);
    assertThat(group.ask(new GroupRequest.ResolveEffect(id, done, null, 0)))
        .isInstanceOf(GroupReply.Effects.class);
    sweep();

    assertThat(Erasure.oldestIn(group.rows, 100)).hasSize(before + 1);
  }
}
