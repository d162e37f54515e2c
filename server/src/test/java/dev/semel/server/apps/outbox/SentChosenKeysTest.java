package dev.semel.server.apps.outbox;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.api.Application;
import dev.semel.api.Effect;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.testkit.Sandbox;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An application that sends messages to the built-in outbox. */
class SentChosenKeysTest implements Application {
  private static final String CALL = "{'destination': 'bank', 'idempotencyKey': 'a'}";

  record Input(String transact) {}

  @Override
  public String name() {
    return "shop";
  }

  @Override
  public void register(Registry registry, Settings settings) {
    registry.command(
        "pass",
        Input.class,
        (tx, input) -> {
          byte[] json = input.transact.replace('\'', '"').getBytes(UTF_8);
          tx.emit(Effect.send(OutboxApplication.NAME, "ann", ChainedCall.COMMAND, json));
          return 0;
        });
  }

  @Test
  void aChosenKeyFailsItsSenderWhereverItIsNested() {
    Sandbox semel = new Sandbox(this, Map.of());

    for (String transact :
        List.of(
            "{'effects': [%s]}",
            "{'effects': [{'destination': 'mail', 'then': [%s]}]}",
            "{'effects': [{'destination': 'mail', 'otherwise': [%s]}]}",
            "{'effects': [{'key': 'bob', 'transact': {'effects': [%s]}}]}",
            "{'schedule': {'later': {'after': '1h', 'transact': {'effects': [%s]}}}}")) {
      assertThatThrownBy(
              () -> semel.command("ann", "pass", new Input(transact.replace("%s", CALL))))
          .hasMessageContaining("name its action with once");
    }
  }

  @Test
  void aUsersFieldOfThatNameIsOnlyData() {
    String transact = "{'put': {'a': %s}, 'effects': [{'destination': 'bank', 'body': %s}]}";
    Sandbox semel = new Sandbox(this, Map.of());

    assertThat(semel.command("ann", "pass", new Input(transact.replace("%s", CALL)))).isNotNull();
  }
}
