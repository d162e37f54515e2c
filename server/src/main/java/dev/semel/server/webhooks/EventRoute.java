package dev.semel.server.webhooks;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.semel.server.apps.outbox.TransactFields;
import dev.semel.server.settings.SettingsTable;
import dev.semel.server.template.JsonDocument;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Which of a webhook's events run which command.
 *
 * @param field empty if it takes every event
 * @param values what the field must be; if there are none, it need only exist
 * @param key a text with placeholders
 * @param input the command's JSON before {@code fill}, or empty if that is the event itself
 * @param fill for each field of the input, the event's field that goes there
 */
record EventRoute(
    String field,
    List<String> values,
    String app,
    String command,
    String key,
    String input,
    Map<String, String> fill) {
  /**
   * Spellings of other languages for paths, and empty or padded steps, which would match no event.
   */
  private static final Pattern NO_FIELD =
      Pattern.compile("^(header:)?$|^\\$\\.|^[.\\s/].|.[.\\s]$|\\.\\.|[{}*]|\\[.*]");

  static EventRoute read(SettingsTable table) {
    SettingsTable fills = table.table("fill");
    Map<String, String> fill = new LinkedHashMap<>();
    for (String place : fills.names()) {
      fill.put(place, fills.text(place));
    }
    String input = table.text("input", fill.isEmpty() ? "" : "{}");
    String app = table.text("app");
    if (!input.isEmpty()) {
      try {
        JsonNode sample = sampleOf(input, fill);
        if (app.equals("outbox")) {
          TransactFields.check(sample);
        }
      } catch (IllegalArgumentException e) {
        throw table.bad(
            "input", (fill.isEmpty() ? "" : "or fill ") + "is not valid: " + e.getMessage());
      }
    }
    if (app.equals("outbox") && input.isEmpty()) {
      throw table.bad(
          "input", "is missing; the outbox needs a transact, which fill adds the event to");
    }
    return new EventRoute(
        fieldIn(table),
        valuesIn(table),
        app,
        app.equals("outbox") ? table.text("command", "transact") : table.text("command"),
        table.text("key"),
        input,
        fill);
  }

  /** The input with an empty object in each place to fill. */
  private static JsonNode sampleOf(String input, Map<String, String> fill) {
    JsonDocument sample = new JsonDocument(input.getBytes(UTF_8));
    var _ = sample.value(".");
    fill.keySet().forEach(place -> sample.set(place, JsonNodeFactory.instance.objectNode()));
    return sample.value(".");
  }

  private static String fieldIn(SettingsTable table) {
    if (!table.has("is") && !table.has("field")) {
      return "";
    }
    String field = table.text("field");
    if (NO_FIELD.matcher(field).find()) {
      throw table.bad(
          "field",
          "must name a field as in \"data.items.0.id\", or a header as in \"header:NAME\"");
    }
    return field;
  }

  private static List<String> valuesIn(SettingsTable table) {
    List<String> values = table.someScalars("is");

    for (String value : values) {
      if (value.isEmpty()
          || !value.equals(value.strip())
          || value.startsWith("*")
          || value.endsWith("*")
          || (value.matches(".*[,|].*") && !table.isList("is"))) {
        throw table.bad(
            "is",
            "must list each whole value, as in [\"charge.failed\", \"charge.refunded\"], and has \""
                + value
                + "\"");
      }
    }
    return values;
  }

  /** Whether each event that it would take is taken by one of these routes. */
  boolean isHiddenBy(List<EventRoute> earlier) {
    Set<String> taken = new HashSet<>();
    for (EventRoute route : earlier) {
      if (route.field.isEmpty() || (route.field.equals(field) && route.values.isEmpty())) {
        return true;
      } else if (route.field.equals(field)) {
        taken.addAll(route.values);
      }
    }
    return !values.isEmpty() && taken.containsAll(values);
  }

  EventFilter filter() {
    return new EventFilter(field, values);
  }

  byte[] inputFor(Event event) {
    if (input.isEmpty()) {
      return event.request().body();
    }
    JsonDocument filled = new JsonDocument(input.getBytes(UTF_8));
    fill.forEach((place, source) -> filled.set(place, event.json().value(source)));
    if (app.equals("outbox")) {
      TransactFields.checkFilled(filled.value("."), sampleOf(input, fill));
    }
    return filled.bytes();
  }
}
