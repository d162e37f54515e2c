package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.engine.FakeServices.Service;
import dev.semel.format.DestinationKind;
import dev.semel.primary.port.Destination;
import dev.semel.primary.request.GroupRequest;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every copy of a log has gone back, and only a third party knows what followed. */
class LostHistoryTest {
  private final TestGroup group = new TestGroup(1).startWithPay(DestinationKind.AT_MOST_ONCE);
  private final Service pay = group.services.get("pay");

  @Test
  @ExpectedToFail("Known issue: lost-command-runs-again")
  void theRetryOfACommandThatARestoreLostDoesNotActAgain() {
    int copy = group.commit;
    var order = group.command("order", "\"o\"");
    group.ask(order);
    group.runSeconds(1);

    group.restore(copy);
    group.runSeconds(1);
    group.ask(order);
    group.runSeconds(1);

    assertThat(pay.actions).containsExactly("o");
  }

  @Test
  @ExpectedToFail("Known issue: restore-with-an-earlier-url")
  void anEffectIsNotSentToTheBackupsAddressAfterItWentToALaterOne() {
    TestGroup keyed = new TestGroup(1).startWithPay(DestinationKind.IDEMPOTENCY_KEY);
    Service cards = keyed.services.get("pay");
    List<Destination> backedUp = keyed.destinations;
    keyed.ask(new GroupRequest.SetPaused("pay", true));
    keyed.order("o");
    int copy = keyed.commit;
    keyed.destinations =
        List.of(backedUp.getFirst().withAddresses(List.of("elsewhere")), backedUp.getLast());
    keyed.newView().ask(new GroupRequest.SetPaused("pay", false));
    keyed.runSeconds(1);

    keyed.destinations = backedUp;
    keyed.restore(copy);
    keyed.ask(new GroupRequest.SetPaused("pay", false));
    keyed.runSeconds(1);

    assertThat(cards.sent).hasSizeLessThan(2);
  }

  @Test
  @ExpectedToFail("Known issue: unmarked-snapshot-of-every-node")
  void anEffectIsNotSentAgainAfterEveryDiskWentBackUnnoticed() {
    pay.down = true;
    group.order("o");
    group.runSeconds(1);
    int snapshot = group.commit;
    pay.down = false;
    group.runSeconds(60);

    group.commit = snapshot;
    group.newView().runSeconds(60);

    assertThat(pay.actions).containsExactly("o");
  }
}
