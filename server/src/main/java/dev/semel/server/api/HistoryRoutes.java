package dev.semel.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.semel.api.ReservedNames;
import dev.semel.http.server.Responder;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.List;

/** A key's history, from the records that its application's tracking has written. */
record HistoryRoutes(RecordPages pages) {
  void addTo(Router router) {
    router.add("GET", "/v1/keys/{app}/{key}/history", Access.SHOW, this::read);
  }

  private void read(RouteRequest request, Responder out) {
    pages.answer(
        request,
        List.of(request.variable(1)),
        ReservedNames.HISTORY,
        request.parametersAmong(List.of("after", "limit")).get("after"),
        RecordPages.limitOf(request),
        all -> describe(all.getFirst()),
        out);
  }

  private static JsonNode describe(JsonNode page) {
    ObjectNode document = ReplyJson.JSON.createObjectNode();
    ArrayNode runs = document.putArray("runs");
    for (JsonNode record : page.path("records")) {
      runs.add(runIn(record.path("value").path("text").asText()));
      if (page.path("more").asBoolean()) {
        document.put(
            "next", record.path("name").asText().substring(ReservedNames.HISTORY.length()));
      }
    }
    return document;
  }

  /** An application can write anything under these names, which must not hide the other lines. */
  private static ObjectNode runIn(String stored) {
    JsonNode line;
    try {
      line = ReplyJson.read(stored.getBytes(UTF_8));
    } catch (UncheckedIOException notJson) {
      line = ReplyJson.JSON.missingNode();
    }
    ObjectNode run =
        ReplyJson.JSON
            .createObjectNode()
            .put("at", Instant.ofEpochMilli(line.path("at").asLong()).toString())
            .put("ran", line.path("ran").asText())
            .put("cause", line.path("cause").asText("unreadable"));
    for (String field : List.of("event", "context", "answer")) {
      if (!line.path(field).asText().isEmpty()) {
        run.put(field, line.path(field).asText());
      }
    }
    if (line.path("status").asInt() != 0) {
      run.put("status", line.path("status").asInt());
    }
    ArrayNode did = run.putArray("did");
    line.path("did").forEach(deed -> did.add(wordsFor(deed)));
    return run;
  }

  private static String wordsFor(JsonNode deed) {
    String first = deed.path(1).asText();
    String second = deed.path(2).asText();
    return switch (deed.path(0).asText()) {
      case "state" -> first + " -> " + second;
      case "call" -> ("calls " + first + " " + second).strip();
      case "send" -> "sends %s to %s/%s".formatted(deed.path(3).asText(), first, second);
      case "cancel" -> "cancels " + first;
      case "schedule" ->
          "sets the timer %s to run %s at %s"
              .formatted(first, second, Instant.ofEpochMilli(deed.path(3).asLong()));
      case "unschedule" -> "removes the timer " + first;
      default -> deed.toString();
    };
  }
}
