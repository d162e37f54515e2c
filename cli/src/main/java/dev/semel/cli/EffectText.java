package dev.semel.cli;

import com.fasterxml.jackson.databind.JsonNode;
import dev.semel.cli.terminal.Columns;
import java.util.List;
import java.util.stream.Collectors;

/** Puts the API's descriptions of effects into words for an operator. */
final class EffectText {
  private EffectText() {}

  static String table(List<JsonNode> effects) {
    Columns table =
        new Columns(
            "ID",
            "DESTINATION",
            "PATH",
            "APP",
            "KEY",
            "STATE",
            "ACTED",
            "AGE",
            "ATTEMPTS",
            "REPEATS",
            "");
    for (JsonNode effect : effects) {
      table.add(
          effect.path("id").asText(),
          effect.path("destination").asText(),
          effect.path("path").asText(),
          effect.path("app").asText(),
          effect.path("key").asText(),
          effect.path("state").asText()
              + (effect.path("cancelled").asBoolean() ? " (cancelled)" : ""),
          mayHaveActed(effect) ? "maybe" : "no",
          effect.path("ageSeconds").asLong() + " s",
          effect.path("attempts").asLong(),
          effect.path("repeats").asLong(),
          effect.path("detail").asText());
    }
    return table.toString().strip();
  }

  /** One effect, and in a sentence whether its service may have acted on it. */
  static String describe(JsonNode effect) {

    return table(List.of(effect))
        + line("Its idempotency key is ", effect.path("idempotencyKey"))
        + line("Its name is ", effect.path("name"))
        + line("Its deadline is ", effect.path("notAfter"))
        + bodies(effect.path("bodies"))
        + (mayHaveActed(effect)
            ? "\nThe service MAY HAVE ACTED on it."
            : "\nThe service has not acted on it.");
  }

  /** The commands that fit the effect as it stands, ready to be copied. */
  static String nextCommands(JsonNode effect) {
    String id = effect.path("id").asText();
    String state = effect.path("state").asText();
    int count = effect.path("repeats").asInt();
    String repeats = count == 0 ? "" : " --repeats " + count;
    String expect = " --expect " + state;
    String resolve = "  semel effects resolve " + id;
    boolean needsAnswer = effect.path("needsAnswer").asBoolean();
    String succeeded = resolve + " --succeeded" + (needsAnswer ? " --body @FILE" : "");
    String ifFound =
        "if the service's records have it"
            + (needsAnswer
                ? "; FILE holds its answer, or say --no-body if the handler reads none"
                : "");
    Columns commands = new Columns("What you can do:", "");
    switch (state) {
      case "unknown" -> {
        commands.add(succeeded + repeats, ifFound);
        if (effect.path("repeatable").asBoolean(true)) {
          commands.add("  semel effects repeat " + id + repeats, "if they do not: send it again");
        } else {
          commands.add(
              "  make the call yourself, and resolve it",
              "if they do not: another call may have used its key, so it cannot be repeated");
        }
        commands.add(resolve + " --refused" + expect + repeats, "if they do not: give it up");
      }
      case "waiting", "backing-off", "in-doubt" -> {
        if (!state.equals("waiting")) {
          commands.add("  semel effects retry " + id, "try it now");
        }
        if (mayHaveActed(effect)) {
          commands.add(succeeded + expect + repeats, ifFound);
        }
        commands.add(resolve + " --refused" + expect + repeats, "give it up");
      }
      case "in-flight" ->
          commands.add(
              "  semel destinations pause " + effect.path("destination").asText(),
              "make it rest once this call has ended");
      case "outcome-pending" -> {
        commands.add("  semel effects retry " + id, "run its handler now");
        commands.add("  semel effects discard " + id + expect, "never tell the application");
      }
      case "refused" -> commands.add("  semel effects discard " + id + expect, "forget it");
      default -> {}
    }
    return commands.toString().stripTrailing();
  }

  static boolean mayHaveActed(JsonNode effect) {
    return effect.path("mayHaveActed").asBoolean(true);
  }

  /** A body or a record's value, on one line. */
  static String excerpt(JsonNode excerpt) {
    String shown =
        excerpt.has("base64")
            ? "(base64) " + excerpt.path("base64").asText()
            : Columns.plain(excerpt.path("text").asText());
    return shown + (excerpt.path("cut").asBoolean() ? " (cut short)" : "");
  }

  private static String bodies(JsonNode bodies) {
    return line("Its method is ", bodies.at("/shape/method"))
        + bodies
            .at("/shape/headers")
            .propertyStream()
            .map(it -> line("Its header " + Columns.plain(it.getKey()) + " is ", it.getValue()))
            .collect(Collectors.joining())
        + (bodies.has("request") ? "\nIts body is " + excerpt(bodies.path("request")) : "")
        + (bodies.has("status")
            ? ("\nThe last answer was HTTP "
                    + bodies.path("status")
                    + " "
                    + excerpt(bodies.path("answer")))
                .stripTrailing()
            : "");
  }

  private static String line(String start, JsonNode value) {
    return value.asText().isEmpty() ? "" : "\n" + start + Columns.plain(value.asText());
  }
}
