package dev.semel.server.webhooks;

import dev.semel.http.HttpRequest;
import dev.semel.server.template.JsonDocument;
import java.util.List;

/**
 * Which events a route takes. Nodes tell each other their filters.
 *
 * @param field empty if it takes every event
 * @param values what the field must be; if there are none, it need only exist
 */
public record EventFilter(String field, List<String> values) {
  /** A field that cannot be read counts as a match, since its node would not ignore the event. */
  public static boolean anyTakes(List<EventFilter> filters, HttpRequest request) {
    Event event = new Event(request, new JsonDocument(request.body()));
    try {
      return filters.stream().anyMatch(filter -> filter.takes(event));
    } catch (IllegalArgumentException unreadable) {
      return true;
    }
  }

  boolean takes(Event event) {
    return field.isEmpty() || (values.isEmpty() ? event.has(field) : event.isAmong(field, values));
  }
}
