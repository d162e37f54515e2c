package dev.semel.server.api;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.semel.base.LogLimiter;
import dev.semel.client.routing.ApiNames;
import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.server.Responder;
import io.netty.channel.EventLoop;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs one line of JSON for each change, look-up and export, at the node that its caller has
 * reached. Thread-safe.
 */
public final class AuditTrail {
  /**
   * Carries a node's token on a request that it forwards, to say that it logs the line itself. It
   * grants nothing: the next node checks the caller's own token again.
   */
  static final String LOGGED = "semel-logged";

  private static final Logger LOG = LoggerFactory.getLogger("audit");

  /** A line is all ASCII, so no text in it can end it, or look like another. */
  private static final ObjectWriter JSON =
      JsonMapper.builder().enable(JsonWriteFeature.ESCAPE_NON_ASCII).build().writer();

  /** A request's line, which is written when it is answered. */
  record Line(ObjectNode fields, Responder responder) implements Responder {
    @Override
    public void respond(HttpResponse response) {
      write(response.status(), response.headers().get(ApiNames.APPLIED));
      responder.respond(response);
    }

    void write(int status, @Nullable String applied) {
      ObjectNode line = fields.deepCopy().put("status", status);
      try {
        LOG.info(
            "{}", JSON.writeValueAsString(applied == null ? line : line.put("applied", applied)));
      } catch (JsonProcessingException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public EventLoop loop() {
      return responder.loop();
    }
  }

  private final Tokens tokens;

  /** A reader that follows the feed asks for a page many times a second. */
  private final LogLimiter laterPages =
      LogLimiter.perPeriod(Integer.MAX_VALUE, Duration.ofMinutes(1));

  AuditTrail(Tokens tokens) {
    this.tokens = tokens;
  }

  /** Adds to a request's line what its body asks for. Call it before answering. */
  public static void note(Responder out, String what) {
    if (out instanceof Line line) {
      line.fields.put("what", what);
    }
  }

  /** Whether this node logs the request. */
  boolean covers(Access access, Caller caller, HttpRequest request) {
    boolean counts =
        switch (access) {
          case OPEN, MONITOR, CLIENT, DOWNLOAD, UPLOAD -> false;
          case RUN, QUERY ->
              caller.isStaff()
                  && !(caller.may(Access.NODE) && request.headers().contains(ApiNames.EVENT));
          case NODE -> request.method().equals("POST");
          case FEED, SHOW, REPAIR, DEPLOY, OPERATOR -> true;
        };
    return counts && !isLoggedElsewhere(request);
  }

  private boolean isLoggedElsewhere(HttpRequest request) {
    String proof = request.headers().get(LOGGED);
    return proof != null && tokens.holderOf(proof).may(Access.NODE);
  }

  /** The request, as it may be passed on. */
  HttpRequest marked(HttpRequest request) {
    // Only the first header of a name is forwarded.
    Headers headers =
        Headers.of(LOGGED, Objects.requireNonNullElse(tokens.forPeers(), ApiNames.TRUE))
            .addAll(request.headers());
    return new HttpRequest(request.method(), request.target(), headers, request.body());
  }

  /** Returns the responder itself for a page of the feed that needs no line. */
  Responder open(
      Access access,
      RouteRequest request,
      @Nullable String app,
      @Nullable String key,
      Responder responder) {
    if (access == Access.FEED && isLaterPage(request, app)) {
      return responder;
    }
    ObjectNode fields =
        JsonNodeFactory.instance
            .objectNode()
            .put("who", request.caller().name())
            .put("right", access == Access.NODE ? "node" : access.word)
            .put("method", request.http().method())
            .put("target", request.http().target());
    if (app != null) {
      fields.put("app", app);
    }
    return new Line(key == null ? fields : fields.put("key", key), responder);
  }

  private boolean isLaterPage(RouteRequest request, @Nullable String app) {
    boolean isFirst = request.parameters().getOrDefault("after", "").isBlank();
    if (!request.caller().may(Access.FEED, app, null)) {
      return false;
    }
    synchronized (laterPages) {
      return !laterPages.allows(request.caller() + " " + app, System.nanoTime()) && !isFirst;
    }
  }
}
