package dev.semel.server.webhooks;

import dev.semel.http.HttpRequest;
import dev.semel.server.template.JsonDocument;
import java.util.List;
import java.util.Locale;
import java.util.Objects;

/** A verified request. Its fields are those of its JSON, and {@code header:NAME} for a header. */
record Event(HttpRequest request, JsonDocument json) {
  private static final String HEADER = "header:";

  boolean has(String field) {
    return field.startsWith(HEADER) ? !header(field).isEmpty() : json.has(field);
  }

  boolean isAmong(String field, List<String> values) {
    return (field.startsWith(HEADER) ? has(field) : json.hasText(field))
        && values.contains(text(field));
  }

  String text(String field) {
    if (!field.startsWith(HEADER)) {
      return json.text(field);
    } else if (!has(field)) {
      throw new IllegalArgumentException("it has no " + field);
    }
    return header(field);
  }

  private String header(String field) {
    String name = field.substring(HEADER.length()).strip().toLowerCase(Locale.ROOT);
    return Objects.requireNonNullElse(request.headers().getAll(name), "");
  }
}
