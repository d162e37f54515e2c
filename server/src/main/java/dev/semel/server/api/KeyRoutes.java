package dev.semel.server.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.semel.base.KeyGroups;
import dev.semel.format.AppKey;
import dev.semel.format.message.MessageState;
import dev.semel.http.HttpResponse;
import dev.semel.http.server.Responder;
import dev.semel.primary.request.GroupRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * All that the cluster has of one key. Each part is a read of its own, which also has its own
 * route.
 */
record KeyRoutes(Gateway gateway) {
  private static final String PATH = "/v1/keys/{app}/{key}";
  private static final int MAX_PAGE = 1000;

  /** Of each kind of thing that waits. An effect comes with up to 16 KiB of bodies. */
  private static final int MOST_WAITING = 100;

  /** The list of this name in a route's answer. */
  private record Section(String name, GroupRequest request, String target) {
    Parts.Part in(int group) {
      return new Parts.Part(group, request, target);
    }
  }

  void addTo(Router router) {
    router.add("GET", PATH, Access.SHOW, this::show);
    router.add(
        "GET",
        PATH + "/records",
        Access.SHOW,
        (request, out) -> gateway.ask(groupOf(request), records(request), request.http(), out));
  }

  private int groupOf(RouteRequest request) {
    return KeyGroups.groupOf(request.variable(1), gateway.groups());
  }

  private static GroupRequest.ListRecords records(RouteRequest request) {
    return records(AppKey.of(request.variable(0), request.variable(1)), request);
  }

  static GroupRequest.ListRecords records(AppKey key, RouteRequest request) {
    Map<String, String> parameters = request.parametersAmong(List.of("prefix", "after", "limit"));
    return new GroupRequest.ListRecords(
        key,
        parameters.getOrDefault("prefix", ""),
        parameters.get("after"),
        RouteRequest.number("limit", parameters.getOrDefault("limit", "100"), 1, MAX_PAGE));
  }

  private static List<Section> partsOf(RouteRequest request, int group) {
    GroupRequest.ListRecords records = records(request);
    AppKey key = records.key();
    String inGroup = "/v1/groups/" + group;
    String ofKey =
        "?app="
            + RouteRequest.encode(key.app())
            + "&key="
            + RouteRequest.encode(key.key())
            + "&limit="
            + MOST_WAITING;
    List<Section> parts = new ArrayList<>();
    parts.add(
        new Section(
            "records", records, request.http().target().replaceFirst("[?]|$", "/records$0")));
    parts.add(
        new Section(
            "effects",
            new GroupRequest.ListEffects(null, key, false, null, MOST_WAITING),
            inGroup + "/effects" + ofKey));
    parts.add(
        new Section(
            "timers",
            new GroupRequest.ListTimers(key, false, null, MOST_WAITING),
            inGroup + "/timers" + ofKey));
    for (MessageState state : MessageState.values()) {
      parts.add(
          new Section(
              "messages",
              new GroupRequest.ListMessages(state, key, null, MOST_WAITING),
              inGroup + "/messages" + ofKey + "&state=" + state.label()));
    }
    return parts;
  }

  private void show(RouteRequest request, Responder out) {
    int group = groupOf(request);
    List<Section> parts = partsOf(request, group);
    ObjectNode whole =
        ReplyJson.JSON
            .createObjectNode()
            .put("app", request.variable(0))
            .put("key", request.variable(1))
            .put("group", group);
    Parts.read(gateway, parts.size(), it -> parts.get(it).in(group), request, out)
        .thenApplyAsync(answers -> join(whole, parts, answers))
        .whenComplete(Problem.answering(out));
  }

  private static HttpResponse join(
      ObjectNode whole, List<Section> parts, List<HttpResponse> answers) {
    Set<String> more = new LinkedHashSet<>();
    for (int i = 0; i < answers.size(); i++) {
      if (answers.get(i).status() != 200) {
        return answers.get(i);
      }
      String name = parts.get(i).name;
      JsonNode answer = ReplyJson.read(answers.get(i).body());
      answer.path(name).forEach(whole.withArrayProperty(name)::add);
      if (answer.path("more").asBoolean(answer.path(name).size() >= MOST_WAITING)) {
        more.add(name);
      }
    }
    more.forEach(whole.putArray("more")::add);
    return ReplyJson.ok(whole).with(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE);
  }
}
