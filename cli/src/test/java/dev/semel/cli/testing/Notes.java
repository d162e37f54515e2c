package dev.semel.cli.testing;

import dev.semel.api.Application;
import dev.semel.api.Effect;
import dev.semel.api.Refusal;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import java.time.Duration;
import java.util.Set;

/** Puts its input into a record with a long lifetime, and into a reply. */
public final class Notes implements Application {
  @Override
  public String name() {
    return "notes";
  }

  @Override
  public void register(Registry registry, Settings settings) {
    registry.command(
        "keep",
        String.class,
        Set.of(),
        (tx, text) -> {
          tx.put("note", text + "years", Duration.ofDays(3650));
          return text + "reply";
        });
    registry.command(
        "purge",
        byte[].class,
        Set.of(),
        (tx, input) -> {
          tx.purge();
          return input;
        });
    registry.command(
        "offer",
        String.class,
        Set.of(),
        (tx, text) -> {
          tx.emit(Effect.send("notes", "cat", "decline", text));
          return 0;
        });
    registry.command(
        "decline",
        String.class,
        Set.of(),
        (_, text) -> {
          throw Refusal.conflict(text.replace("notes", "sorry"));
        });
    registry.query("note", (records, _) -> records.get("note", String.class).orElseThrow());
  }
}
