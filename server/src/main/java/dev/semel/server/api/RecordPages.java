package dev.semel.server.api;

import com.fasterxml.jackson.databind.JsonNode;
import dev.semel.api.ReservedNames;
import dev.semel.base.KeyGroups;
import dev.semel.http.HttpResponse;
import dev.semel.http.server.Responder;
import dev.semel.primary.request.GroupRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Answers a request from pages of the records that an application's tracking has written. They are
 * read with the caller's token.
 */
record RecordPages(Gateway gateway) {
  static final int MAX_PAGE = 1000;

  /** A page, and the path at which another node serves it. */
  record Page(int group, String path, GroupRequest.ListRecords read) {
    private Parts.Part asPart() {
      String after = read.after();
      String target =
          "%s?limit=%d&prefix=%s%s"
              .formatted(
                  path,
                  read.limit(),
                  RouteRequest.encode(read.prefix()),
                  after == null ? "" : "&after=" + RouteRequest.encode(after));
      return new Parts.Part(group, read, target);
    }
  }

  static int limitOf(RouteRequest request) {
    return RouteRequest.number(
        "limit", request.parameters().getOrDefault("limit", "100"), 1, MAX_PAGE);
  }

  static String pathOf(String app, String key) {
    return "/v1/keys/" + RouteRequest.encode(app) + "/" + RouteRequest.encode(key);
  }

  void addTo(Router router) {
    router.add(
        "GET",
        "/v1/keys/{app}/{key}/tracking",
        Access.SHOW,
        (request, out) ->
            gateway.ask(
                groupOf(request.variable(1)),
                queryOf(request.variable(1), request),
                request.http(),
                out));
  }

  int groupOf(String key) {
    return KeyGroups.groupOf(key, gateway.groups());
  }

  /** The function runs off the loops, and only if every page was read. */
  CompletableFuture<HttpResponse> read(
      int count,
      IntFunction<Page> pages,
      Function<List<JsonNode>, JsonNode> join,
      RouteRequest request,
      Responder out) {
    return Parts.read(gateway, count, it -> pages.apply(it).asPart(), request, out)
        .thenApplyAsync(answers -> joined(answers, join));
  }

  /**
   * Asks the request's application what it tracks of a key. One that lacks the query tracks
   * nothing, which its primary tells from a missing application only in words.
   *
   * @param whyNot from the application's answer, why the request is to be refused; or null
   * @return a refusal, or null
   */
  CompletableFuture<@Nullable HttpResponse> refusalOf(
      String key,
      Function<JsonNode, @Nullable String> whyNot,
      RouteRequest request,
      Responder out) {
    String target = pathOf(request.variable(0), key) + "/tracking";
    Parts.Part query = new Parts.Part(groupOf(key), queryOf(key, request), target);
    return Parts.read(gateway, 1, _ -> query, request, out)
        .thenApply(List::getFirst)
        .thenApply(
            answer -> {
              JsonNode body = ReplyJson.read(answer.body());
              if (answer.status() != 200
                  && !(answer.status() == 404
                      && body.path("detail").asText().endsWith(ReservedNames.TRACKING))) {
                return answer;
              }
              String why = whyNot.apply(body.path("result"));
              return why == null ? null : Problem.NOT_FOUND.response(why);
            });
  }

  private static GroupRequest queryOf(String key, RouteRequest request) {
    return new GroupRequest.Query(request.variable(0), key, ReservedNames.TRACKING, Map.of());
  }

  private static HttpResponse joined(
      List<HttpResponse> answers, Function<List<JsonNode>, JsonNode> join) {
    for (HttpResponse answer : answers) {
      if (answer.status() != 200) {
        return answer;
      }
    }
    return ReplyJson.ok(join.apply(answers.stream().map(it -> ReplyJson.read(it.body())).toList()))
        .with(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE);
  }
}
