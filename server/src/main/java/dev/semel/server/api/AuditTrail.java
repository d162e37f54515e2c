package dev.semel.server.api;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.semel.base.LogLimiter;
import dev.semel.client.routing.ApiNames;
import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.server.Responder;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Logs one line of JSON for each change, look-up and export, at the node that its caller has
 * reached. The line is written before the answer leaves, so no stop or crash loses it. Thread-safe.
 */
public final class AuditTrail {
  /**
   * Carries a node's token on a request that it forwards, to say that it logs the line itself. It
   * grants nothing: the next node checks the caller's own token again.
   */
  static final String LOGGED = "semel-logged";

  /** Each token's further refusals in a second share one line. */
  static final int REFUSALS_A_SECOND = 100;

  /** Every valid name is shorter. It also bounds the target of a caller who lacks the right. */
  private static final int LONGEST_TEXT = 2048;

  /** About what a waiting line's objects take. */
  private static final int LINE_BYTES = 1 << 10;

  /** A larger answer does not wait behind a log that has no room. */
  private static final int SMALL_ANSWER_BYTES = 4 << 10;

  private static final int MOST_REMEMBERED_FEEDS = 1000;

  /** A request's line, which is written when it is answered. */
  private final class Line implements Responder {
    private final ObjectNode fields;
    private final Responder responder;
    private final AtomicBoolean isAnswered = new AtomicBoolean();

    Line(ObjectNode fields, Responder responder) {
      this.fields = fields;
      this.responder = responder;
    }

    @Override
    public void respond(HttpResponse response) {
      if (isAnswered.getAndSet(true)) {
        return;
      }
      String who = fields.path("who").asText();
      String target = fields.path("target").asText();
      if (response.status() == 403) {
        if (isSummedUp(who, loop())) {
          responder.respond(response);
          return;
        }
        fields.put("target", cut(target));
      }
      HttpResponse answer =
          response.body().length <= SMALL_ANSWER_BYTES || log.hasRoomFor(who)
              ? response
              : tooLarge();
      fields.put("status", answer.status());
      String applied = answer.headers().get(ApiNames.APPLIED);
      log.write(
          who,
          applied == null ? fields : fields.put("applied", applied),
          LINE_BYTES + target.length() + answer.body().length,
          () -> responder.respond(answer));
    }

    private HttpResponse tooLarge() {
      return fields.path("method").asText().matches("GET|HEAD")
          ? Problem.OVERLOADED.response(BEHIND)
          : Problem.NOT_READY.response("the request was handled, but " + BEHIND, true);
    }

    @Override
    public boolean hold(int bytes) {
      return responder.hold(bytes);
    }

    @Override
    public EventLoop loop() {
      return responder.loop();
    }
  }

  private static final String BEHIND = "this node's log is too far behind to take an audit line";

  private final Tokens tokens;
  private final AuditLog log;

  /** By token, the refusals in the second that began with the first of them. */
  private final Map<String, Integer> refusals = new ConcurrentHashMap<>();

  /** A reader that follows the feed asks for a page many times a second. */
  private final LogLimiter laterPages =
      LogLimiter.perPeriod(MOST_REMEMBERED_FEEDS, Duration.ofMinutes(1));

  private int rememberedFeeds;

  AuditTrail(Tokens tokens, AuditLog log) {
    this.tokens = tokens;
    this.log = log;
  }

  private boolean isSummedUp(String who, EventLoop loop) {
    int count = refusals.merge(who, 1, Integer::sum);
    if (count == 1) {
      var _ = loop.schedule(() -> sumUp(who), 1, TimeUnit.SECONDS);
    }
    return count > REFUSALS_A_SECOND;
  }

  private void sumUp(String who) {
    int more = Objects.requireNonNull(refusals.remove(who)) - REFUSALS_A_SECOND;
    if (more > 0) {
      ObjectNode line = JsonNodeFactory.instance.objectNode().put("who", who);
      log.write(who, line.put("status", 403).put("more", more), LINE_BYTES, () -> {});
    }
  }

  private static String cut(String text) {
    return text.length() <= LONGEST_TEXT ? text : text.substring(0, LONGEST_TEXT) + "...";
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

  /**
   * Returns the responder itself for a page of the feed that needs no line. Raises a problem if the
   * log has no room for one.
   */
  Responder open(
      Access access,
      RouteRequest request,
      @Nullable String app,
      @Nullable String key,
      Responder responder) {
    if (!log.hasRoomFor(request.caller().name())) {
      throw Problem.OVERLOADED.raise(BEHIND);
    } else if (access == Access.FEED && isLaterPage(request, app)) {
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
      fields.put("app", cut(app));
    }
    return new Line(key == null ? fields : fields.put("key", cut(key)), responder);
  }

  private boolean isLaterPage(RouteRequest request, @Nullable String app) {
    boolean isFirst = request.parameters().getOrDefault("after", "").isBlank();
    if (!request.caller().may(Access.FEED, app, null)) {
      return false;
    }
    synchronized (laterPages) {
      String feed = request.caller() + " " + (app == null ? null : cut(app));
      boolean isNew = laterPages.allows(feed, System.nanoTime());
      // A full limiter would allow no line, and so hide a feed.
      if (isNew && ++rememberedFeeds == MOST_REMEMBERED_FEEDS) {
        laterPages.reset();
        rememberedFeeds = 0;
      }
      return !isNew && !isFirst;
    }
  }
}
