package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.format.destination.DestinationKind;
import dev.semel.primary.port.EffectCall;
import dev.semel.primary.port.Result;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One wrong clock changes nothing that a third party sees. Keys last 100 s. */
class WrongClockTest {
  private final TestGroup group = new TestGroup(1);
  private final FakeServices.Service pay = group.services.get("pay");

  @Test
  void aCallIsSignedWithTheTimeOfMostClocks() {
    group.ownClockErrorMillis = -600_000;
    group.startWithPay(DestinationKind.AT_MOST_ONCE).order("o");

    var call = (EffectCall.ThirdParty) pay.sent.getFirst();
    assertThat(call.wallMillis().getAsLong()).isEqualTo(group.wallMillis);
  }

  @ParameterizedTest
  @CsvSource({"200000, 0", "0, -200000"})
  void aKeyThatExpiredWhileTheGroupWasDownIsNotSentAgain(long firstError, long nextError) {
    group.ownClockErrorMillis = firstError;
    pay.withholdsAnswers = true;
    group.startWithPay(DestinationKind.IDEMPOTENCY_KEY).order("o");
    group.freeze(Duration.ofSeconds(200));
    group.ownClockErrorMillis = nextError;
    group.newView().runSeconds(5);

    assertThat(pay.calls).hasSize(1);
    assertThat(group.report("pay").unknown()).isOne();
  }

  @Test
  void aKeyThatAFastPrimaryDatedIsNotSentOnceItHasExpired() {
    group.ownClockErrorMillis = 4_000;
    pay.withholdsAnswers = true;
    group.startWithPay(DestinationKind.IDEMPOTENCY_KEY).order("o");
    group.freeze(Duration.ofSeconds(91));
    group.ownClockErrorMillis = 0;
    group.newView().runSeconds(5);

    assertThat(pay.calls).hasSize(1);
    assertThat(group.report("pay").unknown()).isOne();
  }

  @ParameterizedTest
  @ValueSource(longs = {200_000, -200_000})
  void aLoneBackupsWrongClockStopsOnlyARetryInDoubt(long error) {
    failOnce(error);
    group.runSeconds(30);
    assertThat(pay.actions).isEmpty();
    assertThat(group.report("pay").unknown()).isZero();
    assertThat(pay.sent).as("the retry waits between its turns").hasSizeLessThan(40);

    group.order("p");
    assertThat(pay.actions).hasSize(1);
  }

  @Test
  void thatRetryGoesOnOnceAFastClockIsMended() {
    failOnce(200_000);
    group.runSeconds(10);
    group.loneBackupErrorMillis = 0;
    group.runSeconds(30);
    assertThat(pay.actions).hasSize(1);
  }

  /** The readings are those of a primary that was fast, and then stood still with its backup. */
  @Test
  void itBecomesUnknownOnceASlowClockThatDatedItsKeyIsMended() {
    failOnce(-200_000);
    group.loneBackupErrorMillis = 0;
    group.runSeconds(30);
    assertThat(pay.actions).isEmpty();
    assertThat(group.report("pay").unknown()).isOne();
  }

  private void failOnce(long backupsError) {
    group.loneBackupErrorMillis = backupsError;
    pay.instead =
        _ -> {
          if (((EffectCall.ThirdParty) pay.sent.getLast()).deadline().hasPassed()) {
            return new Result.Unsent("too late", false);
          }
          return pay.calls.size() == 1
              ? new Result.Response(503, _ -> null, new byte[0], false, 5_000)
              : null;
        };
    group.startWithPay(DestinationKind.IDEMPOTENCY_KEY).runSeconds(1);
    group.order("o");
    group.runSeconds(1);
  }
}
