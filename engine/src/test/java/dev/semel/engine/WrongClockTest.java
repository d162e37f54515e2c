package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.format.destination.DestinationKind;
import dev.semel.primary.port.EffectCall;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One wrong clock, a primary's, changes nothing that a third party sees. Keys last 100 s. */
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
}
