package dev.semel.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Effect;
import dev.semel.api.Transaction;
import dev.semel.format.destination.DestinationKind;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.EffectCall;
import dev.semel.primary.port.Limits;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Consumer;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A drawn key is the same for one action in every history, and differs between two actions. */
class ActionKeysTest {
  private final TestGroup group = new TestGroup(1);
  private final Scripted app = new Scripted(group);
  private final FakeServices.Service pay = group.services.get("pay");

  ActionKeysTest() {
    app.destinations = Set.of("pay", "ship");
    group.limits = Limits.DEFAULT.withIdempotencyRetention(Duration.ofSeconds(2));
    group.startWithPay(DestinationKind.IDEMPOTENCY_KEY);
  }

  private static Effect call(String path, String body) {
    return Effect.call("pay", path, body.getBytes(UTF_8));
  }

  private GroupRequest.Command command(Consumer<Transaction> handler) {
    return app.command(
        tx -> {
          handler.accept(tx);
          return 0;
        });
  }

  /** The path and body under each key since the last call. No two effects may have shared one. */
  private Map<String, String> takeCalls() {
    Map<String, Long> sequences = new HashMap<>();
    Map<String, String> calls = new HashMap<>();
    for (EffectCall call : pay.sent) {
      String key = ((EffectCall.ThirdParty) call).idempotencyKey();
      assertThat(UUID.fromString(key).version()).isEqualTo(4);
      assertThat(sequences.computeIfAbsent(key, _ -> call.sequence())).isEqualTo(call.sequence());
      calls.put(key, call.path() + " " + new String(call.body(), UTF_8));
    }
    assertThat(sequences.values()).doesNotHaveDuplicates();
    pay.sent.clear();
    return calls;
  }

  private void goBackTo(int op) {
    group.commit = op;
    group.newView();
  }

  @Test
  void aLostCommandsRetryDrawsTheSameKeysThoughItsBodiesDiffer() {
    app.onOutcome = (tx, _) -> tx.emit(call("/charge", "at " + group.wallMillis));
    GroupRequest order =
        command(
            tx -> {
              tx.emit(call("/charge", "at " + group.wallMillis));
              tx.emit(call("/charge", "at " + group.wallMillis).then(Scripted.OUTCOME, ""));
            });
    int copy = group.commit;
    group.ask(order);
    group.runSeconds(1);
    Map<String, String> first = takeCalls();

    goBackTo(copy);
    group.ask(command(tx -> tx.emit(call("/charge", "another"))));
    group.runSeconds(1);
    assertThat(takeCalls().keySet()).hasSize(1).doesNotContainAnyElementsOf(first.keySet());
    group.ask(order);
    group.runSeconds(1);
    assertThat(takeCalls().keySet()).hasSize(3).isEqualTo(first.keySet());
  }

  /** Four siblings each loop, and make a call of their own and an equal one. The last books. */
  @RepeatedTest(20)
  void outcomesInAnotherOrderGiveEachCallTheSameKey(RepetitionInfo repetition) {
    group.random.setSeed(repetition.getCurrentRepetition());
    pay.delayMillis = _ -> group.random.nextInt(300);
    app.onOutcome =
        (tx, outcome) -> {
          String item = outcome.context();
          if (item.length() < 3) {
            tx.emit(call("/poll", "").then(Scripted.OUTCOME, item + "."));
            return;
          }
          tx.emit(call("/refund", item));
          tx.emit(call("/refund", "fee"));
          int done = tx.get("done", Integer.class).orElse(0) + 1;
          tx.put("done", done);
          if (done == 4) {
            tx.emit(call("/book", "courier"));
          }
        };
    group.ask(
        command(
            tx -> {
              for (int i = 0; i < 4; i++) {
                tx.emit(call("/poll", "").then(Scripted.OUTCOME, "" + i));
              }
            }));
    int copy = group.commit;
    group.runSeconds(5);
    Map<String, String> first = takeCalls();

    goBackTo(copy);
    for (int i = 0; i < 3; i++) {
      group.newView().run(Duration.ofMillis(group.random.nextInt(300)));
    }
    group.runSeconds(5);
    assertThat(takeCalls()).hasSize(4 * 5 + 1).isEqualTo(first);
  }

  /**
   * Counts are passed down while a handler is alone, and are in rows after a fork or a fail-over.
   */
  @RepeatedTest(30)
  void equalCallsOfAnyChainGetTheSameDistinctKeysWhereverTheyWereCounted(
      RepetitionInfo repetition) {
    int seed = repetition.getCurrentRepetition();
    group.random.setSeed(seed);
    pay.delayMillis = _ -> group.random.nextInt(10, 100);
    app.onOutcome =
        (tx, outcome) -> {
          String place = outcome.context();
          int roll = new SplittableRandom(seed * 1_000_003L + place.hashCode()).nextInt(6);
          int children = place.length() > 8 || roll == 0 ? 0 : roll == 1 ? 2 : 1;
          for (int i = 0; i < children; i++) {
            tx.emit(call("/poll", "").then(Scripted.OUTCOME, place + i));
          }
        };
    group.ask(command(tx -> tx.emit(call("/poll", "").then(Scripted.OUTCOME, ""))));
    int copy = group.commit;
    group.runSeconds(2);
    Map<String, String> first = takeCalls();

    goBackTo(copy);
    group.runSeconds(3);
    assertThat(takeCalls()).isEqualTo(first);
  }

  @Test
  void aChainKeepsItsCountsWhileItWaitsFarBeyondTheRetention() {
    app.onOutcome =
        (tx, outcome) -> {
          tx.emit(call("/instalment", "10"));
          if (outcome.context().isEmpty()) {
            tx.emit(Effect.call("ship", "", 0).then(Scripted.OUTCOME, "shipped"));
          }
        };
    group.ask(new GroupRequest.SetPaused("ship", true));
    pay.withholdsAnswers = true;
    group.ask(command(tx -> tx.emit(call("/start", "").then(Scripted.OUTCOME, ""))));
    pay.withholdsAnswers = false;
    group.newView(); // From here on its counts are in rows.

    for (int i = 0; i < 10; i++) {
      app.run(tx -> tx.put("traffic", 0));
      group.runSeconds(3);
      group.checkpoint();
    }
    group.newView().ask(new GroupRequest.SetPaused("ship", false));
    group.runSeconds(2);
    assertThat(takeCalls()).hasSize(3);
  }

  @Test
  void aCommandThatRunsAgainAfterItsRetentionIsAnotherActionWhileItsKeyIsRemembered() {
    int[] runs = {0};
    GroupRequest renew =
        command(
            tx -> {
              if (runs[0]++ != 1) {
                tx.emit(call("/charge", "10"));
              }
            });
    for (int i = 0; i < 4; i++) {
      group.ask(renew);
      group.ask(renew);
      group.runSeconds(10);
      app.run(tx -> tx.put("traffic", 0));
    }
    assertThat(takeCalls()).hasSize(3);
  }

  /**
   * The first run's effect outlasts its idempotency record, so nothing stored tells of that run.
   */
  @Test
  void aCommandThatRunsAgainAfterItsRecordHasGoneIsAnotherAction() {
    Destination cards =
        Destination.of("pay", DestinationKind.IDEMPOTENCY_KEY, Duration.ofSeconds(5));
    group.destinations = List.of(cards, Destination.fenced("ship"));
    group.newView().ask(new GroupRequest.SetPaused("pay", true));
    GroupRequest renew = command(tx -> tx.emit(call("/charge", "10")));
    for (int i = 0; i < 3; i++) {
      group.ask(renew);
      group.runSeconds(30);
      app.run(tx -> tx.put("traffic", 0));
    }
    group.ask(new GroupRequest.SetPaused("pay", false));
    group.runSeconds(2);
    assertThat(takeCalls()).hasSize(3);
  }

  @Test
  void twoClustersDrawDifferentKeysForTheSameCommand() {
    assertThat(keyOfFirstOrder(new TestGroup(1))).isNotEqualTo(keyOfFirstOrder(new TestGroup(2)));
  }

  private static String keyOfFirstOrder(TestGroup cluster) {
    cluster.startWithPay(DestinationKind.IDEMPOTENCY_KEY).order("o");
    return ((EffectCall.ThirdParty) cluster.services.get("pay").sent.getFirst()).idempotencyKey();
  }

  @Test
  void anOperatorIsShownTheKeyThatWasSent() {
    pay.withholdsAnswers = true;
    var done = (GroupReply.Done) group.ask(command(tx -> tx.emit(call("/charge", "10"))));
    var shown =
        (GroupReply.Effects) group.ask(new GroupRequest.ShowEffect(done.effects().getFirst()));
    assertThat(takeCalls()).containsOnlyKeys(shown.effects().getFirst().idempotencyKey());
  }

  /** Schedules two timers that each charge, under names that begin alike. */
  private void scheduleFees(Transaction tx, String name) {
    scheduleFees(tx, name, List.of("1", "2"));
  }

  private void scheduleFees(Transaction tx, String name, List<String> fees) {
    for (String fee : fees) {
      Effect charge = call("/fee", fee);
      byte[] input = command(it -> it.emit(charge.named("at " + it.now()))).body();
      tx.schedule(name + fee, Duration.ofSeconds(1), "run", input);
    }
  }

  @Test
  void theTimersOfALostCommandsRetryDrawTheSameKeys() {
    group.runSeconds(1);
    GroupRequest order = command(tx -> scheduleFees(tx, "at " + tx.now()));
    int archived = group.commit;
    group.ask(order);
    group.runSeconds(2);
    Map<String, String> first = takeCalls();

    group.restore(archived);
    group.ask(order);
    group.ask(new GroupRequest.SetTimersPaused(false));
    group.runSeconds(2);
    assertThat(takeCalls()).hasSize(2).isEqualTo(first);
  }

  @Test
  void timersKeepTheirKeysInWhateverOrderTheyAreScheduled() {
    group.runSeconds(1);
    List<String> fees = Arrays.asList("1", "2");
    GroupRequest order = command(tx -> scheduleFees(tx, "fee", fees));
    int archived = group.commit;
    group.ask(order);
    group.runSeconds(2);
    Map<String, String> first = takeCalls();

    Collections.reverse(fees);
    group.restore(archived);
    group.ask(order);
    group.ask(new GroupRequest.SetTimersPaused(false));
    group.runSeconds(2);
    assertThat(takeCalls()).hasSize(2).isEqualTo(first);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoredHistoryRepeatsNoCallOfATimerWithATimeInItsName(boolean areTimersArchived) {
    group.limits = group.limits.withStableNames(true);
    goBackTo(0);
    group.runSeconds(1);
    app.onOutcome = (tx, _) -> scheduleFees(tx, "at " + tx.now());
    pay.delayMillis = _ -> 100;
    app.run(tx -> tx.emit(call("/start", "0").then(Scripted.OUTCOME, "")));
    group.run(Duration.ofMillis(areTimersArchived ? 500 : 0));
    assertThat(group.primary.report().timers().pending()).isEqualTo(areTimersArchived ? 2 : 0);
    int archived = group.commit;
    group.runSeconds(3);
    assertThat(pay.actions).containsExactlyInAnyOrder("0", "1", "2");

    group.restore(archived);
    group.ask(new GroupRequest.SetTimersPaused(false));
    group.runSeconds(10);
    assertThat(pay.actions).containsExactlyInAnyOrder("0", "1", "2");
    assertThat(group.primary.report().timers().pending()).isZero();
    assertThat(group.unknownEffects()).isZero();
  }

  @Test
  void aLostEventsRedeliveryDrawsTheSameKeysThoughItsBytesDiffer() {
    int copy = group.commit;
    Set<Set<String>> keys = new HashSet<>();
    for (int delivery = 0; delivery < 2; delivery++) {
      byte[] body = command(tx -> tx.emit(call("/charge", "10"))).body();
      group.ask(new GroupRequest.Command("shop", "ann", "run", "cards:1", body, 0).asEvent());
      group.runSeconds(1);
      keys.add(takeCalls().keySet());
      goBackTo(copy);
    }
    assertThat(keys).singleElement().satisfies(drawn -> assertThat(drawn).hasSize(1));
  }
}
