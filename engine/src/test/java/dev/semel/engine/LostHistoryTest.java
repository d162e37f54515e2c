package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.engine.FakeServices.Service;
import dev.semel.format.destination.DestinationKind;
import org.junit.jupiter.api.Test;

/** Every copy of a log has gone back, and only a third party knows what followed. */
class LostHistoryTest {
  private final TestGroup group = new TestGroup(1).startWithPay(DestinationKind.AT_MOST_ONCE);
  private final Service pay = group.services.get("pay");

  @Test
  void anEffectIsNotSentAgainAfterEveryDiskWentBackUnnoticed() {
    pay.down = true;
    group.order("o");
    group.runSeconds(1);
    int snapshot = group.commit;
    pay.down = false;
    group.runSeconds(60);

    group.restartAll(snapshot);
    group.runSeconds(60);

    assertThat(pay.actions).containsExactly("o");
  }
}
