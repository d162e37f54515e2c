package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Effect;
import dev.semel.api.Transaction;
import dev.semel.format.destination.DestinationKind;
import dev.semel.primary.request.GroupRequest;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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
    "/slots/2027-01-08, /slots/2027-01-09, 1",
    "/bookings?at=1799456400000, /bookings?at=1799456460000, 1",
    "/bookings/b-3fa85f64, /bookings/b-fadecabe, 1",
    "/bookings/xKqPmZwr, /bookings/tYhBnQsd, 1",
    "/v1/paymentLinks/top-up.json, /v1/paymentLinks/top-up.json, 0",
    "/customers/ann-17/charges, /customers/ann-17/charges, 0",
    "/customers/ann-7/charges, /customers/ann-1/charges, 1"
  })
  void aFollowOnIsHeldUnlessItsPathIsAccountedFor(String lost, String restored, int held) {
    handleInTwoHistories(calls(lost, restored));
    assertThat(pay.actions).containsExactly("0", "1");
    assertThat(group.unknownEffects()).isEqualTo(held);
  }

  @Test
  @ExpectedToFail("Known issue: what-level-6-leaves-open")
  void aRandomWordInAPathActsOnce() {
    handleInTwoHistories(calls("/bookings/otter", "/bookings/heron"));
    assertThat(pay.actions).containsExactly("0", "1");
  }

  @Test
  void timersWhoseNamesSortOtherwiseDoNotSwapKeys() {
    handleInTwoHistories(twoTimers());
    assertThat(pay.actions).containsExactlyInAnyOrder("0", "1", "2");
    assertThat(group.unknownEffects()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"/bookings/81, /bookings/35, 1", "/bookings/0, /bookings/0, 0"})
  void aRetryBeforeTheReleaseIsHeldUnlessItsInputHasItsPath(String lost, String again, int held) {
    retry(calls(lost, again), () -> {});
    assertThat(pay.actions).containsExactly("1");
    assertThat(group.unknownEffects()).isEqualTo(held);
  }

  @Test
  void theTimersOfARetryBeforeTheReleaseDoNotSwapKeys() {
    retry(twoTimers(), () -> {});
    assertThat(pay.actions).containsExactlyInAnyOrder("1", "2");
    assertThat(group.unknownEffects()).isEqualTo(2);
  }

  @Test
  @ExpectedToFail("Known issue: what-level-6-leaves-open")
  void aRetryAfterTheReleaseActsOnce() {
    retry(calls("/bookings/81", "/bookings/35"), group::release);
    assertThat(pay.actions).containsExactly("1");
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
