package dev.semel.cli;

import static dev.semel.cli.GroupRequests.escape;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import dev.semel.cli.terminal.Columns;
import dev.semel.cli.terminal.Output;
import java.io.IOException;
import java.time.Instant;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "key",
    description = "Looks at one key of an application, such as an order or a customer.")
final class KeyCommand {
  /** Of a record's value. With --json there is no such limit. */
  private static final int SHOWN_CHARACTERS = 2000;

  @Mixin private ConfigOption config;
  @Mixin private Output output;

  @Command(
      name = "show",
      description = {
        "Shows a key's records, its open effects with their bodies and last answers, its timers, and the open messages that it has sent.",
        "A closed effect leaves only what its handler wrote."
      })
  int show(
      @Parameters(index = "0", paramLabel = "APP", description = "The application.") String app,
      @Parameters(
              index = "1",
              paramLabel = "KEY",
              description = "The key, as it is and not percent-encoded.")
          String key,
      @Option(
              names = "--prefix",
              paramLabel = "TEXT",
              description = "Only the records whose names start so.")
          @Nullable String prefix,
      @Option(
              names = "--after",
              paramLabel = "NAME",
              description = "Only the records whose names follow this one.")
          @Nullable String after)
      throws IOException {
    if (app.isEmpty() || key.isEmpty()) {
      throw new IllegalArgumentException("neither an application's name nor a key can be empty");
    }
    String target =
        "/v1/keys/%s/%s?prefix=%s%s"
            .formatted(
                escape(app),
                escape(key),
                escape(requireNonNullElse(prefix, "")),
                after == null ? "" : "&after=" + escape(after));
    try (GroupRequests primaries = new GroupRequests(config.read())) {
      JsonNode found = primaries.ask(GroupRequests.Request.get(target));
      output.result(found, describe(found));
      return 0;
    }
  }

  private static String describe(JsonNode found) {
    String sections =
        section(found, "records", KeyCommand::records)
            + section(found, "effects", KeyCommand::effects)
            + section(found, "timers", KeyCommand::timers)
            + section(found, "messages", KeyCommand::messages);
    return Columns.plain(
            "Key %s of %s, in group %s"
                .formatted(found.path("key"), found.path("app").asText(), found.path("group")))
        + (sections.isEmpty()
            ? "\nNothing was found. The application and the key must match exactly, in case and accents too."
            : sections);
  }

  private static String section(JsonNode found, String name, Function<JsonNode, Object> describe) {
    JsonNode items = found.path(name);
    if (items.isEmpty()) {
      return "";
    }
    String text = "\n\nIts " + name + ":\n" + describe.apply(items).toString().strip();
    if (found.path("more").valueStream().noneMatch(it -> it.asText().equals(name))) {
      return text;
    }
    return text
        + (name.equals("records")
            ? "\nThere are more. Add --after with the last name, or --prefix."
            : "\nThere may be more. See `semel " + name + " list`.");
  }

  private static Columns records(JsonNode records) {
    Columns table = new Columns("NAME", "EXPIRES", "VALUE");
    for (JsonNode it : records) {
      String value = EffectText.excerpt(it.path("value"));
      table.add(
          it.path("name").asText(),
          it.path("expires").asText("never"),
          value.length() > SHOWN_CHARACTERS
              ? value.substring(0, SHOWN_CHARACTERS) + " (--json shows the rest)"
              : value);
    }
    return table;
  }

  private static String effects(JsonNode effects) {
    return effects
        .valueStream()
        .map(it -> EffectText.describe(it) + EffectText.nextCommands(it))
        .collect(joining("\n\n"));
  }

  private static Columns timers(JsonNode timers) {
    Columns table = new Columns("NAME", "DUE", "COMMAND", "INPUT", "");
    for (JsonNode it : timers) {
      table.add(
          it.path("name").asText(),
          Instant.ofEpochMilli(it.path("dueMillis").asLong()),
          it.path("command").asText(),
          it.path("input").asText(),
          it.hasNonNull("failure") ? "stuck: " + it.path("failure").asText() : "");
    }
    return table;
  }

  private static Columns messages(JsonNode messages) {
    Columns table = new Columns("ID", "STATE", "TO", "COMMAND", "AGE", "INPUT", "");
    for (JsonNode it : messages) {
      table.add(
          it.path("id").asText(),
          it.path("state").asText(),
          it.path("targetApp").asText() + "/" + it.path("targetKey").asText(),
          it.path("command").asText(),
          it.path("ageSeconds") + " s",
          it.path("input").asText(),
          it.path("why").asText());
    }
    return table;
  }
}
