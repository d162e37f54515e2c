package dev.semel.server.api;

import com.fasterxml.jackson.databind.JsonNode;
import dev.semel.base.KeyGroups;
import dev.semel.format.AppKey;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.server.Responder;
import dev.semel.primary.request.GroupRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Answers a request from pages of records, which are read with its caller's token. */
record RecordPages(Gateway gateway) {
  static final int MAX_PAGE = 1000;

  static int limitOf(RouteRequest request) {
    return RouteRequest.number(
        "limit", request.parameters().getOrDefault("limit", "100"), 1, MAX_PAGE);
  }

  /**
   * Reads a page of each key of the request's application.
   *
   * @param after the rest of a name, after the prefix
   * @param join runs off the loops, and only if every page was read
   */
  void answer(
      RouteRequest request,
      List<String> keys,
      String prefix,
      @Nullable String after,
      int limit,
      Function<List<JsonNode>, JsonNode> join,
      Responder out) {
    String app = request.variable(0);
    String from = after == null ? null : prefix + after;
    String query =
        "/records?limit=%d&prefix=%s%s"
            .formatted(
                limit,
                RouteRequest.encode(prefix),
                from == null ? "" : "&after=" + RouteRequest.encode(from));
    List<CompletableFuture<HttpResponse>> asked =
        keys.stream()
            .map(
                key ->
                    gateway.answerOf(
                        KeyGroups.groupOf(key, gateway.groups()),
                        new GroupRequest.ListRecords(AppKey.of(app, key), prefix, from, limit),
                        HttpRequest.get(
                            "/v1/keys/"
                                + RouteRequest.encode(app)
                                + "/"
                                + RouteRequest.encode(key)
                                + query,
                            request.http().headers()),
                        out.loop()))
            .toList();
    CompletableFuture.allOf(asked.toArray(CompletableFuture<?>[]::new))
        .thenApplyAsync(_ -> joined(asked.stream().map(CompletableFuture::join).toList(), join))
        .whenComplete(Problem.answering(out));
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
