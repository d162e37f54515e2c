package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.engine.FakeServices.Service;
import dev.semel.format.destination.DestinationKind;
import dev.semel.primary.port.Deadline;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.EffectCall;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** How long a third party's call may wait for its connection. */
class CallDeadlineTest {
  private final TestGroup group = new TestGroup(1);

  private Deadline call(DestinationKind kind, Duration keyLifetime) {
    Destination pay = Destination.of("pay", kind, keyLifetime).withTimeout(Duration.ofSeconds(30));
    group.destinations = List.of(pay, Destination.fenced("ship"));
    group.newView();
    Service service = group.services.get("pay");
    service.withholdsAnswers = true;
    group.order("o");
    return ((EffectCall.ThirdParty) service.sent.getFirst()).deadline();
  }

  @Test
  void aCallMayWaitForAsLongAsAMajorityGoesOnConfirmingTheView() {
    Deadline deadline = call(DestinationKind.AT_MOST_ONCE, Duration.ZERO);
    group.runSeconds(10);
    assertThat(deadline.hasPassed()).isFalse();

    group.backupsAnswer = false;
    group.runSeconds(2);
    assertThat(deadline.hasPassed()).isTrue();
  }

  @Test
  void aCallMayNotWaitUntilItsKeyCouldBeForgotten() {
    Deadline deadline = call(DestinationKind.IDEMPOTENCY_KEY, Duration.ofSeconds(10));
    group.runSeconds(8);
    assertThat(deadline.hasPassed()).isFalse();

    group.runSeconds(1);
    assertThat(deadline.hasPassed()).isTrue();
  }
}
