package dev.semel.server.apps.outbox;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Application;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.app.json.ValueJson;
import dev.semel.testkit.Sandbox;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The built-in outbox, with a timer that an earlier release has accepted. */
class StoredChosenKeysTest implements Application {
  private static final String CALL =
      "{\"destination\": \"bank\", \"idempotencyKey\": \"order ü%\"}";

  @Override
  public String name() {
    return OutboxApplication.NAME;
  }

  @Override
  public void register(Registry registry, Settings settings) {
    new OutboxApplication().register(registry, settings);
    registry.command(
        "store",
        Integer.class,
        Set.of(),
        (tx, _) -> {
          byte[] transact = ("{\"effects\": [" + CALL + "]}").getBytes(UTF_8);
          tx.schedule("old", Duration.ofHours(1), ChainedCall.COMMAND, transact);
          return 0;
        });
  }

  @Test
  void itsCallIsEmittedForAnOperatorAndNotRefused() {
    Sandbox semel = new Sandbox(this, Map.of("destinations", "bank"), "bank");
    semel.command("ann", "store", 0);
    semel.advance(Duration.ofHours(1));

    assertThat(semel.calls()).hasSize(1);
  }

  @Test
  void itsKeyIsSpeltAsThatReleaseSentIt() {
    assertThat(ValueJson.read(CALL.getBytes(UTF_8), ChainedCall.class).chosenKey())
        .isEqualTo("order%20%C3%BC%25");
  }
}
