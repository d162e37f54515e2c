package dev.semel.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Application;
import dev.semel.api.Effect;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SandboxPurgeTest implements Application {
  @Override
  public String name() {
    return "shop";
  }

  @Override
  public void register(Registry registry, Settings settings) {
    registry.command(
        "begin",
        String.class,
        Set.of("crm"),
        (tx, name) -> {
          tx.purge();
          tx.put(name, 1, Duration.ofDays(1));
          tx.schedule(name, Duration.ofDays(1), "begin", name);
          tx.emit(Effect.call("crm", "", name).then("heard", name));
          return name;
        });
    registry.outcome("heard", (tx, outcome) -> tx.put("heard " + outcome.context(), 1));
    registry.query(
        "found",
        (records, _) ->
            List.of("old", "new", "heard old", "heard new").stream()
                .filter(name -> records.get(name, Integer.class).isPresent())
                .toList());
  }

  @Test
  void aPurgeTakesAllThatItsOwnKeyHadBefore() {
    Sandbox semel = new Sandbox(this, "crm");
    semel.command("bob", "begin", "\"old\"");
    semel.command("ann", "begin", "\"old\"");
    semel.command("ann", "begin", "\"new\"");

    assertThat(semel.settle(Call::succeed))
        .extracting(Call::isCancelled)
        .containsExactly(false, true, false);
    assertThat(semel.timers())
        .extracting(it -> it.key() + " " + it.name())
        .containsExactly("ann new", "bob old");
    assertThat(semel.query("ann", "found").as(String[].class)).containsExactly("new", "heard new");
    assertThat(semel.query("bob", "found").as(String[].class)).containsExactly("old", "heard old");
  }
}
