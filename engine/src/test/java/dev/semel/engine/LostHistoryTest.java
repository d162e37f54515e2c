package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.engine.FakeServices.Service;
import dev.semel.engine.port.Destination;
import dev.semel.engine.port.Destination.Kind;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every copy of a log has gone back, and only a third party knows what followed. */
class LostHistoryTest {
  private final TestGroup group = new TestGroup(1);
  private final Service pay = group.services.get("pay");

  @BeforeEach
  void start() {
    group.destinations =
        List.of(
            Destination.of("pay", Kind.AT_MOST_ONCE, Duration.ZERO), Destination.fenced("ship"));
    group.newView();
  }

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
