package dev.semel.server.webhooks;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.semel.server.settings.SettingsTable;
import dev.semel.server.template.JsonDocument;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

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
  static EventRoute read(SettingsTable table) {
    SettingsTable fills = table.table("fill");
    Map<String, String> fill = new LinkedHashMap<>();
    for (String place : fills.names()) {
      fill.put(place, fills.text(place));
    }
    String input = table.text("input", fill.isEmpty() ? "" : "{}");
    if (!input.isEmpty()) {
      try {
        JsonDocument sample = new JsonDocument(input.getBytes(UTF_8));
        var _ = sample.value(".");
        fill.keySet().forEach(place -> sample.set(place, JsonNodeFactory.instance.objectNode()));
      } catch (IllegalArgumentException e) {
        throw table.bad("input", "is not valid: " + e.getMessage());
      }
    }
    String app = table.text("app");
    if (app.equals("outbox") && input.isEmpty()) {
      throw table.bad(
          "input", "is missing; the outbox needs a transact, which fill adds the event to");
    }
    return new EventRoute(
        table.has("is") ? table.text("field") : table.text("field", ""),
        table.someScalars("is"),
        app,
        app.equals("outbox") ? table.text("command", "transact") : table.text("command"),
        table.text("key"),
        input,
        fill);
  }

  boolean takes(Event event) {
    return field.isEmpty()
        || (event.has(field) && (values.isEmpty() || values.contains(event.text(field))));
  }

  byte[] inputFor(Event event) {
    if (input.isEmpty()) {
      return event.request().body();
    }
    JsonDocument filled = new JsonDocument(input.getBytes(UTF_8));
    fill.forEach((place, source) -> filled.set(place, event.json().value(source)));
    return filled.bytes();
  }
}
