package dev.semel.cli;

import static dev.semel.cli.GroupRequests.escape;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import dev.semel.api.ReservedNames;
import dev.semel.cli.terminal.Columns;
import dev.semel.cli.terminal.Output;
import java.io.IOException;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "key",
    aliases = "keys",
    description = "Looks at an application's keys, such as orders or customers.")
final class KeyCommand {
  /** Of a record's value. With --json there is no such limit. */
  private static final int SHOWN_CHARACTERS = 2000;

  private static final int USUAL_KEYS = 100;
  private static final DateTimeFormatter TIME =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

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
    String target =
        "%s?prefix=%s%s"
            .formatted(
                pathOf(app, key),
                escape(requireNonNullElse(prefix, "")),
                after == null ? "" : "&after=" + escape(after));
    try (GroupRequests primaries = new GroupRequests(config.read())) {
      JsonNode found = primaries.ask(GroupRequests.Request.get(target));
      output.result(found, describe(found));
      return 0;
    }
  }

  @Command(
      name = "history",
      description = {
        "Shows each run that has changed a key, with its time, its cause and what it did.",
        "The application must keep a history. A refused or failed run commits nothing, so it has no line."
      })
  int history(
      @Parameters(index = "0", paramLabel = "APP", description = "The application.") String app,
      @Parameters(index = "1", paramLabel = "KEY", description = "The key.") String key)
      throws IOException {
    try (GroupRequests primaries = new GroupRequests(config.read())) {
      List<JsonNode> runs =
          primaries.pages(pathOf(app, key) + "/history?", "runs", Integer.MAX_VALUE);
      Columns table = new Columns("TIME", "RAN", "CAUSE", "DID");
      for (JsonNode run : runs) {
        table.add(
            TIME.format(Instant.parse(run.path("at").asText())),
            run.path("ran").asText() + (run.has("context") ? " " + run.path("context") : ""),
            (run.path("cause").asText()
                    + " "
                    + run.path("event").asText(run.path("status").asText()))
                .strip(),
            run.path("did").valueStream().map(JsonNode::asText).collect(joining("; ")));
        if (run.has("answer")) {
          table.add("", "", "", "the answer was " + run.path("answer").asText());
        }
      }
      output.result(
          Map.of("runs", runs),
          runs.isEmpty()
              ? "That key has no history. Either it has expired or was purged, or no run has changed the key."
              : table.toString().strip());
      return 0;
    }
  }

  @Command(name = "list", description = "Lists the keys in a state, oldest first.")
  int list(
      @Parameters(index = "0", paramLabel = "APP", description = "The application.") String app,
      @Mixin StateOptions state,
      @Option(
              names = "--limit",
              paramLabel = "N",
              description = "List at most so many. Unless told, 100, or all with --keys.")
          @Nullable Integer limit,
      @Option(names = "--keys", description = "Print only the keys, as `semel send` reads them.")
          boolean onlyKeys)
      throws IOException {
    int most = requireNonNullElse(limit, onlyKeys ? Integer.MAX_VALUE : USUAL_KEYS);
    if (most < 1) {
      throw new IllegalArgumentException("--limit must be at least 1");
    }
    try (GroupRequests primaries = new GroupRequests(config.read())) {
      List<JsonNode> found =
          state.list(primaries, app, most == Integer.MAX_VALUE ? most : most + 1);
      List<JsonNode> keys = found.subList(0, Math.min(most, found.size()));
      Columns table = new Columns("SINCE", "KEY");
      StringBuilder lines = new StringBuilder();
      for (JsonNode it : keys) {
        String key = it.path("key").asText();
        if (onlyKeys) {
          lines.append(KeyLines.write(key)).append('\n');
        } else {
          table.add(TIME.format(Instant.parse(it.path("since").asText())), key);
        }
      }
      boolean more = found.size() > keys.size();
      output.result(
          Map.of("keys", keys, "more", more), (onlyKeys ? lines : table).toString().strip());
      if (more) {
        output.progress("There are more. Raise --limit.");
      } else if (keys.isEmpty()) {
        output.progress("No key is listed so.");
      }
      return 0;
    }
  }

  private static String pathOf(String app, String key) {
    if (app.isEmpty() || key.isEmpty()) {
      throw new IllegalArgumentException("neither an application's name nor a key can be empty");
    }
    return "/v1/keys/" + escape(app) + "/" + escape(key);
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
    JsonNode lastLine = null;
    for (JsonNode it : records) {
      if (it.path("name").asText().startsWith(ReservedNames.HISTORY)) {
        lastLine = it;
      }
    }
    for (JsonNode it : records) {
      if (it.path("name").asText().startsWith(ReservedNames.HISTORY)) {
        if (it.equals(lastLine)) {
          table.add(it.path("name").asText(), "", "(its history; see `semel key history`)");
        }
        continue;
      }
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
