package dev.semel.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.semel.api.ReservedNames;
import dev.semel.format.AppKey;
import dev.semel.http.server.Responder;
import dev.semel.primary.request.GroupRequest;
import dev.semel.server.api.RecordPages.Page;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A key's history, from the records that its application's tracking has written. */
record HistoryRoutes(RecordPages pages) {
  void addTo(Router router) {
    router.add("GET", "/v1/keys/{app}/{key}/history", Access.SHOW, this::read);
  }

  /** Lines are shown whatever the application says, so that they can be read while it is down. */
  private void read(RouteRequest request, Responder out) {
    String app = request.variable(0);
    String key = request.variable(1);
    String after = request.parametersAmong(List.of("after", "limit")).get("after");
    GroupRequest.ListRecords lines =
        new GroupRequest.ListRecords(
            AppKey.of(app, key),
            ReservedNames.HISTORY,
            after == null ? null : ReservedNames.HISTORY + after,
            RecordPages.limitOf(request));
    Page page = new Page(pages.groupOf(key), RecordPages.pathOf(app, key) + "/records", lines);
    String why = app + " keeps no history of this key";
    pages
        .read(1, _ -> page, all -> describe(all.getFirst()), request, out)
        .thenComposeAsync(
            answer ->
                answer.status() != 200 || !ReplyJson.read(answer.body()).path("runs").isEmpty()
                    ? CompletableFuture.completedFuture(answer)
                    : pages
                        .refusalOf(
                            key, it -> it.path("history").asBoolean() ? null : why, request, out)
                        .thenApply(refusal -> refusal == null ? answer : refusal),
            out.loop())
        .whenComplete(Problem.answering(out));
  }

  private static JsonNode describe(JsonNode page) {
    ObjectNode document = ReplyJson.JSON.createObjectNode();
    ArrayNode runs = document.putArray("runs");
    for (JsonNode record : page.path("records")) {
      linesIn(record.path("value").path("text").asText()).forEach(it -> runs.add(runOf(it)));
      if (page.path("more").asBoolean()) {
        document.put(
            "next", record.path("name").asText().substring(ReservedNames.HISTORY.length()));
      }
    }
    return document;
  }

  /** An application can write anything under these names, which must not hide the other lines. */
  private static Iterable<JsonNode> linesIn(String stored) {
    try {
      JsonNode run = ReplyJson.read(stored.getBytes(UTF_8));
      return run.path("lines").isEmpty() ? List.of(run) : run.path("lines");
    } catch (UncheckedIOException notJson) {
      return List.of(ReplyJson.JSON.missingNode());
    }
  }

  private static ObjectNode runOf(JsonNode line) {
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
