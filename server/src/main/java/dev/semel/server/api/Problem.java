package dev.semel.server.api;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.semel.client.routing.ApiNames;
import dev.semel.http.HttpResponse;
import dev.semel.http.server.Responder;
import dev.semel.primary.request.GroupReply;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.util.AsciiString;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Every kind of error in the API. Each is an RFC 9457 problem document. */
public enum Problem {
  MALFORMED(400, "The request is malformed"),
  UNAUTHORIZED(401, "A token is needed"),
  FORBIDDEN(403, "The caller may not do this"),
  NOT_FOUND(404, "There is no such thing"),
  WRONG_METHOD(405, "The path does not take this method"),
  CONFLICT(409, "The present state does not allow this"),
  GONE(410, "It is no longer kept"),
  PURGED(410, "The answer was purged"),
  TOO_LARGE(413, "The request is too large"),
  NOT_PRIMARY(ApiNames.NOT_PRIMARY, "This node does not lead the group"),
  KEY_REUSED(422, "The idempotency key was used for another request"),
  OVERLOADED(429, "The cluster is overloaded"),
  HANDLER_FAILED(500, "The application's handler failed"),
  INTERNAL(500, "The node failed"),
  NO_MAJORITY(503, "No majority of the group was reached"),
  NOT_READY(503, "The node is not ready");

  static final AsciiString CONTENT_TYPE = AsciiString.cached("application/problem+json");

  private final int status;
  private final String title;

  Problem(int status, String title) {
    this.status = status;
    this.title = title;
  }

  static Problem of(GroupReply.Problem problem) {
    return switch (problem) {
      case MALFORMED -> MALFORMED;
      case NOT_FOUND -> NOT_FOUND;
      case CONFLICT -> CONFLICT;
      case GONE -> GONE;
      case TOO_LARGE -> TOO_LARGE;
      case PURGED -> PURGED;
      case KEY_REUSED -> KEY_REUSED;
      case OVERLOADED -> OVERLOADED;
      case HANDLER_FAILED -> HANDLER_FAILED;
      case NO_MAJORITY -> NO_MAJORITY;
    };
  }

  /** The name by which programs tell problems apart, such as {@code key-reused}. */
  public String code() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** The response to an attempt that certainly changed nothing. */
  public HttpResponse response(String detail) {
    return response(detail, false);
  }

  public HttpResponse response(String detail, boolean maybeApplied) {
    String applied = maybeApplied ? ApiNames.MAYBE : ApiNames.NO;
    ObjectNode document = document(code(), title, status, detail).put("applied", applied);
    HttpResponse response =
        HttpResponse.of(status, CONTENT_TYPE, (document + "\n").getBytes(StandardCharsets.UTF_8));
    response.headers().add(ApiNames.APPLIED, AsciiString.of(applied));
    if (status == 401) {
      response.headers().add(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
    } else if (status == 429 || status == 503) {
      response.headers().add(HttpHeaderNames.RETRY_AFTER, "1");
    }
    return response;
  }

  /** What a route's handler throws to answer with this problem. */
  public Raised raise(String detail) {
    return new Raised(this, detail);
  }

  /**
   * Responds with the result of a stage that follows another, or with the problem that it raised.
   */
  public static BiConsumer<HttpResponse, @Nullable Throwable> answering(Responder out) {
    return (response, failure) -> {
      if (failure == null) {
        out.respond(response);
      } else if (failure.getCause() instanceof Raised raised) {
        out.respond(raised.response());
      } else {
        out.respond(INTERNAL.response(failure.toString(), true));
      }
    };
  }

  static ObjectNode document(String code, String title, int status, String detail) {
    return JsonNodeFactory.instance
        .objectNode()
        .put("type", "urn:semel:problem:" + code)
        .put("code", code)
        .put("title", title)
        .put("status", status)
        .put("detail", detail);
  }

  /** A problem on its way to the {@link Router}. */
  public static final class Raised extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final Problem problem;

    private Raised(Problem problem, String detail) {
      super(detail, null, false, false);
      this.problem = problem;
    }

    public HttpResponse response() {
      return problem.response(String.valueOf(getMessage()));
    }
  }
}
