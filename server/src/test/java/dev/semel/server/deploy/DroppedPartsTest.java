package dev.semel.server.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Application;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.api.State;
import dev.semel.api.Workflow;
import dev.semel.app.Handlers;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class DroppedPartsTest {
  private record Shop(String name, String itsWait) implements Application {
    @Override
    public void register(Registry app, Settings settings) {
      var order =
          Workflow.declare(app, new State("order", "new"), Long.class, Set.of(), "done", "stuck");
      app.command(itsWait, Long.class, order.await(itsWait, Long.class, Duration.ofDays(1))::give);
    }
  }

  @Test
  void aRenamedWaitIsDroppedButNotACommandOfTheApplicationsOwn() {
    assertThat(DroppedParts.of(waitingIn("shipping"), waitingIn("shipping"))).isEmpty();
    assertThat(DroppedParts.of(waitingIn("shipping"), waitingIn("sending")))
        .containsExactly("the timer's command ~await/order/shipping of shop");
  }

  private static Map<String, Handlers> waitingIn(String wait) {
    return Map.of("shop", new Handlers(new Shop("shop", wait), new Settings(Map.of()), Set.of()));
  }
}
