package dev.semel.cli.testing;

import dev.semel.api.Application;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import java.util.Set;

/** A counter for each key: a command that is lost or run twice shows in its total. */
public final class Tally implements Application {
  @Override
  public String name() {
    return "tally";
  }

  @Override
  public void register(Registry registry, Settings settings) {
    registry.command(
        "add",
        byte[].class,
        Set.of(),
        (transaction, _) -> {
          long total = transaction.get("total", Long.class).orElse(0L) + 1;
          transaction.put("total", total);
          return total;
        });
    registry.query("total", (records, _) -> records.get("total", Long.class).orElse(0L));
  }
}
