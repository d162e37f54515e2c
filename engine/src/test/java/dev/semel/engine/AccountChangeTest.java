package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.format.destination.DestinationKind;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.EffectCall;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A key means nothing in another account at the same address. */
class AccountChangeTest {
  private final TestGroup group = new TestGroup(1);
  private final FakeServices.Service pay = group.services.get("pay");
  private long account = 1;

  AccountChangeTest() {
    Destination cards = Destination.of("pay", DestinationKind.IDEMPOTENCY_KEY, Duration.ofHours(1));
    group.destinations = List.of(cards.withAccount(() -> account), Destination.fenced("ship"));
    group.newView();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEffectInDoubtBecomesUnknownAndAnUnsentOneGoesToTheNewAccount(boolean failsOver) {
    pay.instead = body -> body.equals("in doubt") ? FakeServices.TIMED_OUT : FakeServices.REFUSED;
    group.order("in doubt");
    group.order("unsent");
    account = 2;
    pay.instead = _ -> null;
    if (failsOver) {
      group.newView();
    }
    group.runSeconds(10);
    assertThat(pay.actions).containsExactly("unsent");
    assertThat(group.report("pay").unknown()).isOne();
  }

  @Test
  void aCallThatWasMarkedForOneAccountIsNotWrittenOnceThatHasChanged() {
    pay.withholdsAnswers = true;
    group.order("o");
    var call = (EffectCall.ThirdParty) pay.sent.getFirst();
    assertThat(call.deadline().hasPassed()).isFalse();
    account = 2;
    assertThat(call.deadline().hasPassed()).isTrue();
  }
}
