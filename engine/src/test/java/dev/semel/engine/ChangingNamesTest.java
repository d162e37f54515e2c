package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Effect;
import dev.semel.api.Transaction;
import dev.semel.format.destination.DestinationKind;
import dev.semel.primary.request.GroupRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A handler names its calls and timers otherwise in a restored history than in the lost one. */
class ChangingNamesTest {
  private final TestGroup group = new TestGroup(1);
  private final Scripted app = new Scripted(group);
  private final FakeServices.Service pay = group.services.get("pay");

  ChangingNamesTest() {
    group.startWithPay(DestinationKind.IDEMPOTENCY_KEY).runSeconds(1);
  }

  @ParameterizedTest
  @CsvSource({
    "/slots/2027-01-08, /slots/2027-01-09",
    "/bookings?at=1799456400000, /bookings?at=1799456460000",
    "/bookings/b-3fa85f64, /bookings/b-fadecabe",
    "/bookings/otter, /bookings/heron",
    "/customers/ann-7/charges, /customers/ann-17/charges"
  })
  void aFollowOnWhosePathDiffersActsOnce(String lost, String restored) {
    handleInTwoHistories(calls(lost, restored));
    assertThat(pay.actions).containsExactly("0", "1");
    assertThat(group.unknownEffects()).isEqualTo(1);
  }

  @Test
  void aFollowOnNeedsNoOperatorIfNamesAreDeclaredStable() {
    declareStableNames();
    handleInTwoHistories(calls("/bookings/81", "/bookings/81"));
    assertThat(pay.actions).containsExactly("0", "1");
    assertThat(group.openEffects()).isZero();
  }

  @Test
  void timersWhoseNamesSortOtherwiseDoNotSwapKeys() {
    handleInTwoHistories(twoTimers());
    assertThat(pay.actions).containsExactlyInAnyOrder("0", "1", "2");
    assertThat(group.unknownEffects()).isEqualTo(2);
  }

  @ParameterizedTest
  @EnumSource(DestinationKind.class)
  void aRetryWhosePathDiffersActsOnce(DestinationKind kind) {
    group.startWithPay(kind).runSeconds(1);
    retry(calls("/bookings/81", "/bookings/35"), () -> {});
    assertThat(pay.actions).containsExactly("1");
    assertThat(group.unknownEffects()).isEqualTo(1);
  }

  @Test
  void aLaterRunOfARetrysChainActsOnce() {
    command(calls("/bookings/81", "/bookings/35"));
    retry(tx -> tx.schedule("book", Duration.ofSeconds(1), "run", 0), () -> {});
    assertThat(pay.actions).containsExactly("1");
    assertThat(group.unknownEffects()).isEqualTo(1);
  }

  @Test
  void aLogThatEndsBeforeItsDestinationsAwaitsRetriesToo() {
    GroupRequest order = command(calls("/bookings", "/bookings"));
    group.ask(order);
    group.runSeconds(3);
    new TestRestore(group, group.log.subList(0, 1)).incomplete().run();
    group.ask(order);
    releaseAndRun();
    assertThat(pay.actions).containsExactly("1");
    assertThat(group.unknownEffects()).isEqualTo(1);
  }

  @Test
  void theTimersOfARetryDoNotSwapKeys() {
    retry(twoTimers(), () -> {});
    assertThat(pay.actions).containsExactlyInAnyOrder("1", "2");
    assertThat(group.unknownEffects()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRetryWithStableNamesNeedsNoOperatorEvenAfterTheRelease(boolean late) {
    declareStableNames();
    retry(calls("/bookings/81", "/bookings/81"), late ? group::release : () -> {});
    assertThat(pay.actions).containsExactly("1");
    assertThat(group.openEffects()).isZero();
  }

  @Test
  void aRetryInAnotherPeriodActsOnce() {
    group.limits = group.limits.withIdempotencyRetention(Duration.ofSeconds(200));
    declareStableNames();
    group.runSeconds(194);
    retry(calls("/bookings", "/bookings"), () -> group.runSeconds(10));
    assertThat(pay.actions).containsExactly("1");
    assertThat(group.unknownEffects()).isEqualTo(1);
  }

  @Test
  void retriesAreStillAwaitedAfterASecondRestoreFromACompleteArchive() {
    group.startWithPay(DestinationKind.FENCED).runSeconds(1);
    retry(calls("/bookings", "/bookings"), () -> new TestRestore(group, group.log).run());
    assertThat(pay.actions).containsExactly("1");
    assertThat(group.unknownEffects()).isEqualTo(1);
  }

  @Test
  void aRetrysOverdueCallIsNotWithdrawn() {
    declareStableNames();
    List<Boolean> withdrawn = new ArrayList<>();
    app.onOutcome = (_, outcome) -> withdrawn.add(outcome.withdrawn());
    Effect call =
        Effect.call("pay", "/fees", 1).notAfter(Instant.ofEpochMilli(group.wallMillis + 2_000));
    retry(tx -> tx.emit(call.then(Scripted.OUTCOME, "")), () -> {});
    assertThat(withdrawn).containsExactly(false, false);
  }

  /** The restored group sees just what it does in {@link #aCommandAfterTheReleaseIsNew}. */
  @Test
  void aRetryAfterTheOperatorsWordActsAgain() {
    retry(calls("/bookings/35", "/bookings/81"), group::release);
    assertThat(pay.actions).containsExactly("1", "1");
  }

  @Test
  void aCommandAfterTheReleaseIsNew() {
    new TestRestore(group, group.log).incomplete().run();
    group.release();
    group.ask(command(calls("/bookings/81", "")));
    group.runSeconds(15);
    assertThat(pay.actions).containsExactly("1");
  }

  @Test
  void aCommandAfterARestoreToAnEarlierTimeIsNew() {
    long cutMillis = group.wallMillis;
    group.runSeconds(1);
    group.ask(command(tx -> tx.emit(Effect.call("pay", "/dropped", 0))));
    group.runSeconds(1);
    new TestRestore(group, group.log).at(cutMillis).run();
    group.ask(command(calls("/bookings/81", "")));
    releaseAndRun();
    assertThat(pay.actions).containsExactly("0", "1");
  }

  private void declareStableNames() {
    group.limits = group.limits.withStableNames(true);
    group.startWithPay(DestinationKind.IDEMPOTENCY_KEY);
  }

  private static Consumer<Transaction> calls(String first, String second) {
    Iterator<String> paths = List.of(first, second).iterator();
    return tx -> tx.emit(Effect.call("pay", paths.next(), 1));
  }

  private Consumer<Transaction> twoTimers() {
    command(tx -> tx.emit(Effect.call("pay", "/fees", 1)));
    command(tx -> tx.emit(Effect.call("pay", "/fees", 2)));
    Iterator<String> names = List.of("31", "85", "92", "47").iterator();
    return tx -> {
      tx.schedule(names.next(), Duration.ofSeconds(1), "run", 0);
      tx.schedule(names.next(), Duration.ofSeconds(1), "run", 1);
    };
  }

  private GroupRequest command(Consumer<Transaction> handler) {
    return app.command(
        "ann-17",
        tx -> {
          handler.accept(tx);
          return 0;
        });
  }

  private void handleInTwoHistories(Consumer<Transaction> onOutcome) {
    app.onOutcome = (tx, _) -> onOutcome.accept(tx);
    pay.delayMillis = _ -> 100;
    group.ask(command(tx -> tx.emit(Effect.call("pay", "/start", 0).then(Scripted.OUTCOME, ""))));
    TestRestore restore = new TestRestore(group, group.log).incomplete();
    group.runSeconds(3);
    restore.run();
    releaseAndRun();
  }

  private void retry(Consumer<Transaction> handler, Runnable beforeRetry) {
    GroupRequest order = command(handler);
    TestRestore restore = new TestRestore(group, group.log).incomplete();
    group.ask(order);
    group.runSeconds(3);
    restore.run();
    beforeRetry.run();
    group.ask(order);
    releaseAndRun();
  }

  private void releaseAndRun() {
    group.release();
    group.ask(new GroupRequest.SetTimersPaused(false));
    group.runSeconds(15);
  }
}
