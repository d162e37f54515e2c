package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Effect;
import dev.semel.api.Refusal;
import dev.semel.api.Transaction;
import dev.semel.format.FeatureLevel;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.message.MessageState;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A stored effect fares alike whether or not it must wait, and whichever run then emits it. */
class StoringIsEmittingTest extends QueueFixture {
  private static final Effect MESSAGE = Effect.send("shop", "ann", "later", 0);

  private final List<Integer> statuses = new ArrayList<>();

  /** Whether each record was there when a handler last looked for it. */
  private final Map<String, Boolean> found = new LinkedHashMap<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLoopOfMessagesThroughASequenceEndsAtTheLimitOfHops(boolean isBusy) {
    later = tx -> events.emit(tx, MESSAGE);
    onEvent = (_, outcome) -> statuses.add(outcome.status());
    group.newView();
    makeBusyIf(isBusy);

    app.run(later);
    unstick();

    assertThat(statuses).hasSize(33).endsWith(200, 508);
  }

  @ParameterizedTest
  @ValueSource(ints = {FeatureLevel.FEWER_CHOICES, FeatureLevel.STORED_EFFECTS})
  void aClientsMessageHasNoHopsOfTheCallThatItWaitedFor(int level) {
    group.featureLevel = level;
    int[] left = {32};
    later =
        tx -> {
          if (--left[0] > 0) {
            tx.emit(MESSAGE);
          } else if (left[0] == 0) {
            events.emit(tx, call(HEAD), HEAD);
          }
        };
    onEvent = (_, outcome) -> statuses.add(outcome.status());
    stuck.add(HEAD);
    group.newView();
    app.run(tx -> tx.emit(MESSAGE));
    pass(10);

    app.run(tx -> events.emit(tx, MESSAGE));
    unstick();

    assertThat(left[0]).isEqualTo(-1);
    assertThat(statuses).containsExactly(200);
  }

  @Test
  void eachQueuedCallHasTheTraceOfItsOwnCommand() {
    group.newView();
    stuck.add("0");
    List<String> traces = List.of(trace('1'), "", trace('2'));
    for (String trace : traces) {
      String body = Integer.toString(traces.indexOf(trace));
      GroupRequest.Command it =
          app.command(
              tx -> {
                events.emit(tx, call(body));
                return 0;
              });
      group.ask(
          new GroupRequest.Command(
              it.app(), it.key(), it.name(), it.idempotencyKey(), it.body(), 0, false, trace));
    }
    group.services.get("pay").sent.clear();
    unstick();

    assertThat(
            group.services.get("pay").sent.stream()
                .map(
                    it ->
                        it.shape() == null
                            ? ""
                            : it.shape().headers().getOrDefault("traceparent", ""))
                .distinct())
        .containsExactlyElementsOf(traces);
  }

  @Test
  void anOriginHasItsOldFormUntilEveryNodeReadsTheNew() {
    List<String> origins = new ArrayList<>();
    later = tx -> origins.add(tx.newOrigin());
    for (int level : new int[] {FeatureLevel.FEWER_CHOICES, FeatureLevel.STORED_EFFECTS}) {
      group.featureLevel = level;
      group.newView();
      app.run(tx -> tx.emit(MESSAGE));
      pass(2);
    }

    assertThat(origins.getFirst()).matches("(\\d+/){4}[^/]+");
    assertThat(origins.getLast()).matches("(\\d+/){4}1/0//[^/]+");
  }

  @ParameterizedTest
  @CsvSource({"false,12", "true,12", "false,13", "true,13"})
  void theHandlerAndItsFollowOnsAndTimersFindTheRecordsOfTheStoringRun(boolean isBusy, int level) {
    group.featureLevel = level;
    onEvent =
        (tx, _) -> {
          look(tx, "first");
          tx.emit(call("follow-on").then(Scripted.OUTCOME));
        };
    app.onOutcome =
        (tx, _) -> {
          look(tx, "second");
          tx.schedule("timer", Duration.ofSeconds(100), "later", 0);
        };
    later = tx -> look(tx, "third");
    stuck.addAll(List.of("event", "follow-on"));
    group.newView();
    makeBusyIf(isBusy);

    app.run(
        tx -> {
          List.of("first", "second", "third").forEach(name -> writePaper(tx, name));
          events.emit(tx, call("event"));
        });
    pass(40);
    stuck.retainAll(List.of("follow-on"));
    pass(100);
    unstick();
    pass(100);

    assertThat(found.values()).containsExactly(true, true, true);
    pass(1500);
    app.run(tx -> look(tx, "third"));
    assertThat(found).containsEntry("third", false);
  }

  /** A pass parks its run, which then starts afresh. */
  @Test
  void theTimersOfAQueuesOutcomesShareOnePassOverTheKey() {
    List<String> runs = new ArrayList<>();
    onEvent =
        (tx, outcome) -> {
          runs.add(outcome.context());
          tx.schedule("idle", Duration.ofDays(1), "later", 0);
        };
    group.newView();
    app.run(tx -> IntStream.range(0, 30).forEach(i -> events.emit(tx, call("e" + i), "e" + i)));
    pass(10);

    assertThat(actions()).hasSize(30);
    assertThat(runs).hasSizeLessThan(40);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 590, 700})
  void aTimerFindsTheRecordsThatWereWrittenSinceThatPass(int secondsLater) {
    onEvent = (tx, _) -> tx.schedule("idle", Duration.ofSeconds(800), "later", 0);
    later = tx -> look(tx, "paper");
    group.newView();
    app.run(tx -> events.emit(tx, call("first")));
    pass(secondsLater);

    app.run(
        tx -> {
          writePaper(tx, "paper");
          events.emit(tx, call(HEAD), HEAD);
          events.emit(tx, call("second"));
        });
    pass(810);

    assertThat(found).containsEntry("paper", true);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOldChainThatQueuesBehindANewerOneKeepsItsRecords(boolean failsOver) {
    group.limits = group.limits.withIdempotencyRetention(Duration.ofHours(1));
    app.onOutcome = (tx, _) -> events.emit(tx, call("event"));
    onEvent = (tx, _) -> look(tx, "paper");
    group.services.get("pay").delayMillis = body -> body.equals("slow") ? 8_000 : 0;
    group.newView();
    app.run(
        tx -> {
          writePaper(tx, "paper");
          tx.emit(call("slow").then(Scripted.OUTCOME));
        });
    pass(6);
    makeBusyIf(true);
    pass(3);
    if (failsOver) {
      group.newView();
    }

    pass(10);
    app.run(tx -> tx.put("other", 0));
    unstick();

    assertThat(found.values()).containsExactly(true);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSagasLastHandlerFindsTheRecordsOfTheRunThatBeganToUndo(boolean hasOpenStep) {
    onUndone = tx -> look(tx, "reason");
    stuck.add("undo");
    group.services.get("pay").delayMillis = body -> body.equals("slow") ? 25_000 : 0;
    group.newView();
    app.run(tx -> step.start(tx, call(hasOpenStep ? "slow" : "quick")));
    pass(2);

    app.run(
        tx -> {
          writePaper(tx, "reason");
          saga.undo(tx);
        });
    pass(60);
    unstick();

    assertThat(found.values()).containsExactly(true);
  }

  @Test
  void aQueueThatNeverEmptiesKeepsOnlyItsOwnKeysRecordsAndOnlyUntilItDoes() {
    group.services.get("pay").delayMillis = _ -> 1_500;
    group.newView();
    for (int second = 0; second < 200; second++) {
      String name = "paper" + second;
      app.run(
          tx -> {
            writePaper(tx, name);
            events.emit(tx, call(name));
          });
      group.ask(
          app.command(
              "bob",
              tx -> {
                writePaper(tx, name);
                return 0;
              }));
      pass(1);
    }
    assertThat(papersOf("ann")).isEqualTo(200);
    assertThat(papersOf("bob")).isLessThan(30);

    pass(160);

    assertThat(papersOf("ann")).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCommandThatRunsAgainAfterItsRetentionActsAgain(boolean isBusy) {
    group.startWithPay(DestinationKind.IDEMPOTENCY_KEY);
    makeBusyIf(isBusy);
    GroupRequest.Command renew =
        app.command(
            tx -> {
              events.emit(tx, call("renewal"));
              return 0;
            });

    group.ask(renew);
    pass(30);
    group.ask(renew);
    unstick();

    assertThat(actions()).containsExactly("renewal", "renewal");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatARunEmitsBeforeItsPurgeLeavesInOrder(boolean isBusy) {
    group.newView();
    makeBusyIf(isBusy);
    stuck.addAll(List.of("closed", "paid"));

    app.run(
        tx -> {
          events.emit(tx, call("closed"));
          tx.purge();
          events.emit(tx, call("erased"));
          tx.purge();
        });
    pass(3);
    app.run(tx -> events.emit(tx, call("paid")));
    app.run(tx -> events.emit(tx, call("refunded")));
    stuck.remove("closed");
    pass(70);
    unstick();

    assertThat(actions()).containsExactly("closed", "erased", "paid", "refunded");
  }

  @Test
  void aPurgeInTheHandlerErasesTheCallWhoseTurnHadCome() {
    onEvent = (tx, _) -> tx.purge();
    stuck.add("forget");
    group.newView();

    app.run(tx -> events.emit(tx, call("forget")));
    app.run(tx -> events.emit(tx, call("address")));
    unstick();

    assertThat(actions()).containsExactly("forget");
  }

  @Test
  void aPurgeByABrokenJoinsFailureStoresNoUndoAndTellsAnOperator() {
    onStep =
        (tx, outcome) -> {
          if (!outcome.succeeded()) {
            tx.purge();
          }
        };
    later =
        _ -> {
          throw Refusal.conflict("no");
        };
    group.newView();
    group.post = (_, _) -> {};
    app.run(tx -> steps.start(tx, List.of(step.with(call("hold")), step.with(MESSAGE))));
    pass(3);

    deliverMessages();
    pass(30);

    assertThat(TestGroup.body(group.ask(app.query((it, _) -> it.names("", null, 9)))))
        .isEqualTo("[]");
    assertThat(group.ask(new GroupRequest.ListMessages(MessageState.REFUSED, null, 10)))
        .extracting(it -> ((GroupReply.MessageList) it).messages())
        .asString()
        .contains("may have succeeded unheard");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHandlerMayEmitAllItsEffectsBesideTheOneThatIsReleased(boolean isBusy) {
    onEvent =
        (tx, outcome) -> {
          if (outcome.context().equals("first")) {
            IntStream.range(0, 64).forEach(i -> tx.emit(call("own" + i)));
          }
        };
    stuck.add("first");
    group.newView();

    app.run(tx -> events.emit(tx, call("first"), "first"));
    if (isBusy) {
      app.run(tx -> events.emit(tx, call("second")));
    }
    unstick();

    assertThat(actions()).hasSize(isBusy ? 66 : 65);
  }

  @Test
  void checkRefusesWhatEmitWould() {
    group.newView();
    List<Effect> unfit =
        List.of(
            call("call").then(Scripted.OUTCOME, "\uD83D"),
            call("x".repeat(2 << 20)),
            call("call").named(""),
            Effect.send("shop", "ann", "later", "x".repeat(300 << 10)));

    for (Effect effect : unfit) {
      assertThat(app.run(tx -> tx.emit(effect))).isInstanceOf(GroupReply.Failure.class);
      assertThat(app.run(tx -> tx.check(effect))).isInstanceOf(GroupReply.Failure.class);
    }
  }

  private int papersOf(String key) {
    return Integer.parseInt(
        TestGroup.body(group.ask(app.query(key, (it, _) -> it.names("paper", null, 1000).size()))));
  }

  private static String trace(char digit) {
    return "00-%s-%s-01".formatted(("" + digit).repeat(32), ("" + digit).repeat(16));
  }

  private static void writePaper(Transaction tx, String name) {
    tx.put(name, 0, Duration.ofSeconds(1));
  }

  private void look(Transaction tx, String name) {
    found.put(name, tx.get(name, Integer.class).isPresent());
  }
}
