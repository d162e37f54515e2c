package dev.semel.cli.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.api.Application;
import dev.semel.api.Effect;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import java.time.Duration;

/**
 * Its outcome handler throws while the setting {@code broken} is 1, which leaves outcomes pending.
 */
public final class Refunds implements Application {
  @Override
  public String name() {
    return "refunds";
  }

  @Override
  public void register(Registry registry, Settings settings) {
    boolean broken = settings.number("broken", 0) == 1;
    registry.command(
        "refund",
        byte[].class,
        registry.destinations(),
        (transaction, _) -> {
          transaction.put("story", "asked", Duration.ofDays(30));
          transaction.emit(
              Effect.call("shop", "/refund", transaction.key().getBytes(UTF_8))
                  .then("refunded", "why"));
          return "asked";
        });
    registry.outcome(
        "refunded",
        (transaction, outcome) -> {
          if (broken) {
            throw new IllegalStateException("the handler is broken");
          }
          String before = transaction.get("story", String.class).orElseThrow();
          String answer = new String(outcome.body(byte[].class), UTF_8);
          transaction.put("story", String.join("; ", before, outcome.context(), answer));
        });
    registry.query("story", (records, _) -> records.get("story", String.class).orElseThrow());
  }
}
