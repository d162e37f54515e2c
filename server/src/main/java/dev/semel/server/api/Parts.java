package dev.semel.server.api;

import dev.semel.http.Body;
import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.server.Responder;
import dev.semel.primary.request.GroupRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The reads from which one request's answer is put together. Only a few are under way at once, and
 * the request pays for those and for every answer. It lives on the request's loop.
 */
final class Parts {
  static final int AT_ONCE = 16;

  /** A read, and the target at which another node serves it. */
  record Part(int group, GroupRequest read, String target) {}

  private final Gateway gateway;
  private final IntFunction<Part> parts;
  private final Headers headers;
  private final Responder out;
  private final HttpResponse[] answers;
  private final CompletableFuture<List<HttpResponse>> result = new CompletableFuture<>();
  private @Nullable HttpResponse refusal;
  private int asked;
  private int ended;

  private Parts(
      Gateway gateway, int count, IntFunction<Part> parts, Headers headers, Responder out) {
    this.gateway = gateway;
    this.parts = parts;
    this.headers = headers;
    this.out = out;
    this.answers = new HttpResponse[count];
  }

  /** Gives every part's answer in order if all are 200, and otherwise only the first refusal. */
  static CompletableFuture<List<HttpResponse>> read(
      Gateway gateway, int count, IntFunction<Part> parts, RouteRequest request, Responder out) {
    Parts all = new Parts(gateway, count, parts, request.http().headers(), out);
    for (int i = 0; i < AT_ONCE; i++) {
      all.askNext(true);
    }
    return all.result;
  }

  /** A part that is not {@code isFirst} takes the memory of one that has ended. */
  private void askNext(boolean isFirst) {
    if (refusal != null || asked == answers.length) {
      return;
    }
    int index = asked++;
    Part part = parts.apply(index);
    HttpRequest http = HttpRequest.get(part.target, headers);
    if (part.target.length() > Body.MAX_HEAD_BYTES) {
      end(index, Problem.TOO_LARGE.response("the URL is too long once its names are escaped"));
    } else if (isFirst && !out.hold(Gateway.bytesOfPart(http))) {
      end(index, Gateway.noRoom());
    } else {
      // A task of its own, so that answers which come at once do not deepen the stack.
      var _ =
          gateway
              .answerOf(part.group, part.read, http, out.loop())
              .thenApply(it -> out.hold(it.body().length) ? it : Gateway.noRoom())
              .thenAcceptAsync(it -> end(index, it), out.loop())
              .exceptionally(this::fail);
    }
  }

  private void end(int index, HttpResponse answer) {
    answers[index] = answer;
    ended++;
    if (refusal == null && answer.status() != 200) {
      refusal = answer;
    }
    askNext(false);
    if (ended == asked) {
      result.complete(refusal == null ? List.of(answers) : List.of(refusal));
    }
  }

  private @Nullable Void fail(Throwable bug) {
    result.completeExceptionally(bug);
    return null;
  }
}
