package dev.semel.server.api;

import static dev.semel.api.ReservedNames.STAMP_LENGTH;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.semel.api.ReservedNames;
import dev.semel.api.Settings;
import dev.semel.format.AppKey;
import dev.semel.http.server.Responder;
import dev.semel.primary.request.GroupRequest;
import dev.semel.server.api.RecordPages.Page;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The keys in a state, oldest first, merged from every group's own list. */
record ListRoutes(RecordPages pages) {
  /** What follows the state in an entry's name. */
  private static final Pattern ENTRY = Pattern.compile("(?s)[0-9a-z]{" + STAMP_LENGTH + "}/.+");

  /** That of records' names. */
  private static final Comparator<String> ORDER =
      Comparator.comparing(name -> name.getBytes(UTF_8), Arrays::compareUnsigned);

  void addTo(Router router) {
    router.add("GET", "/v1/lists/{app}/{state}", Access.SHOW, this::read);
    router.add("GET", "/v1/lists/{app}/groups/{group}", Access.SHOW, this::readPart);
  }

  private void readPart(RouteRequest request, Responder out) {
    Gateway gateway = pages.gateway();
    GroupRequest read = KeyRoutes.records(AppKey.ofLists(request.variable(0)), request);
    gateway.ask(gateway.group(request.variable(1)), read, request.http(), out);
  }

  private void read(RouteRequest request, Responder out) {
    Map<String, String> parameters =
        request.parametersAmong(List.of("older-than", "after", "limit"));
    String age = parameters.get("older-than");
    long latestMillis =
        age == null
            ? Long.MAX_VALUE
            : System.currentTimeMillis()
                - RouteRequest.parsed(() -> Settings.parseDuration("older-than", age)).toMillis();
    int limit = RecordPages.limitOf(request);
    String app = request.variable(0);
    String state = request.variable(1);
    String prefix = state + "/";
    String after = parameters.get("after");
    int groups = pages.gateway().groups();
    // Keys spread evenly, so this nearly always fills the page. If not, the page is only shorter.
    int eachLimit = Math.min(limit, 2 * limit / groups + 8);
    GroupRequest.ListRecords entries =
        new GroupRequest.ListRecords(
            AppKey.ofLists(app), prefix, after == null ? null : prefix + after, eachLimit);
    String path = "/v1/lists/" + RouteRequest.encode(app) + "/groups/";
    IntFunction<Page> parts = group -> new Page(group, path + group, entries);
    pages
        .refusalOf(ReservedNames.ANY_KEY, it -> whyNot(app, state, it.path("lists")), request, out)
        .thenCombine(
            pages.read(groups, parts, all -> merge(all, prefix, limit, latestMillis), request, out),
            (refusal, page) -> refusal == null ? page : refusal)
        .whenComplete(Problem.answering(out));
  }

  /** Entries of a state that is no longer listed may be stale, so they are never shown. */
  private static @Nullable String whyNot(String app, String state, JsonNode lists) {
    List<String> listed = lists.valueStream().map(JsonNode::asText).toList();
    return listed.contains(state)
        ? null
        : "%s does not list the state %s; it lists %s"
            .formatted(app, state, listed.isEmpty() ? "none" : String.join(", ", listed));
  }

  static JsonNode merge(List<JsonNode> parts, String prefix, int limit, long latestMillis) {
    List<String> entries = new ArrayList<>();
    // Beyond the first place at which a part was cut off, an entry may be missing.
    List<String> ends = new ArrayList<>();
    for (JsonNode part : parts) {
      part.path("records")
          .forEach(it -> entries.add(it.path("name").asText().substring(prefix.length())));
      if (part.path("more").asBoolean()) {
        ends.add(entries.getLast());
      }
    }
    entries.sort(ORDER);
    int known = ends.stream().min(ORDER).map(it -> entries.indexOf(it) + 1).orElse(entries.size());
    List<String> taken = entries.subList(0, Math.min(known, limit));
    ObjectNode document = ReplyJson.JSON.createObjectNode();
    ArrayNode keys = document.putArray("keys");
    for (String entry : taken.stream().filter(ENTRY.asMatchPredicate()).toList()) {
      long millis = Long.parseLong(entry, 0, STAMP_LENGTH, ReservedNames.STAMP_RADIX);
      if (millis > latestMillis) {
        return document;
      }
      keys.addObject()
          .put("key", entry.substring(STAMP_LENGTH + 1))
          .put("since", Instant.ofEpochMilli(millis).toString());
    }
    return ends.isEmpty() && taken.size() == entries.size()
        ? document
        : document.put("next", taken.getLast());
  }
}
