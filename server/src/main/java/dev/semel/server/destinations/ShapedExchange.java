package dev.semel.server.destinations;

import static io.netty.handler.codec.http.HttpHeaderNames.AUTHORIZATION;

import dev.semel.format.effect.Shape;
import dev.semel.http.FieldWriter;
import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.primary.port.CallListener;
import dev.semel.primary.port.EffectCall;
import dev.semel.primary.port.ReplyRules.Meaning;
import dev.semel.primary.port.Result;
import dev.semel.server.destinations.AccessTokens.Token;
import dev.semel.server.tracing.Tracing;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A call that has a method or headers of its own, a trace, a signature or an OAuth token. */
final class ShapedExchange extends EffectExchange {
  private final Attempt attempt;
  private final String target;
  private final @Nullable String traceparent;

  private ShapedExchange(
      Head head,
      String target,
      Attempt attempt,
      @Nullable String traceparent,
      CallListener listener) {
    super(
        head,
        attempt.method(),
        target,
        attempt.call,
        attempt.call instanceof EffectCall.ThirdParty || attempt.obstacle() != null,
        (sequence, result) -> listener.accept(sequence, attempt.review(result)));
    this.attempt = attempt;
    this.target = target;
    this.traceparent = traceparent;
  }

  static ShapedExchange of(
      Endpoint endpoint, Head head, String target, EffectCall call, CallListener listener) {
    Token token = endpoint.tokens == null ? null : endpoint.tokens.latest();
    Attempt attempt = new Attempt(endpoint, call, token);
    Shape shape = call.shape();
    String parent = shape == null ? null : shape.headers().get(Shape.TRACEPARENT);
    Tracing.OpenSpan span =
        parent == null
            ? null
            : endpoint.startSpan(
                attempt.method(), head.idPrefix().toString() + call.sequence(), parent);
    if (span == null) {
      return new ShapedExchange(head, target, attempt, parent, listener);
    }
    return new ShapedExchange(
        head,
        target,
        attempt,
        // A destination that allows the header may get a call's own, which never changes.
        endpoint.settings.destination.allowed().headers().contains(Shape.TRACEPARENT)
            ? parent
            : span.traceparent(),
        (sequence, result) -> {
          span.end(result);
          listener.accept(sequence, result);
        });
  }

  @Override
  protected boolean isPastDeadline() {
    return super.isPastDeadline() || attempt.obstacle() != null;
  }

  @Override
  protected void writeFields(FieldWriter out) {
    super.writeFields(out);
    Shape shape = attempt.call.shape();
    if (shape != null) {
      shape
          .headers()
          .forEach(
              (name, value) ->
                  out.field(
                      name,
                      name.equals(Shape.TRACEPARENT) && traceparent != null ? traceparent : value));
    }
    if (attempt.token != null) {
      out.field(AUTHORIZATION, attempt.token.authorization);
    }
    if (attempt.call instanceof EffectCall.ThirdParty call) {
      HttpRequest request = new HttpRequest(attempt.method(), target, new Headers(), call.body());
      attempt.endpoint.sign(
          request, call.idempotencyKey(), call.wallMillis().getAsLong() / 1000, out);
    }
  }

  private record Attempt(Endpoint endpoint, EffectCall call, @Nullable Token token) {
    String method() {
      return endpoint.settings.methodOf(call);
    }

    boolean isUnrepeatable() {
      return !endpoint.settings.fenced()
          && !endpoint.settings.destination.honoursKey(call.path(), call.shape());
    }

    /**
     * Why this node cannot make the call now, or null. Its cluster file may allow less than that of
     * the node which logged the call.
     */
    @Nullable String obstacle() {
      DestinationSettings settings = endpoint.settings;
      // Keyed calls go on with a refused token, since only one path may be forbidden to it.
      if (endpoint.tokens != null
          && (token == null
              || token.isSpent()
              || (endpoint.tokens.awaitsSuccessor(token) && isUnrepeatable()))) {
        return Objects.requireNonNullElse(
            endpoint.tokens.failure(), "it waits for a new OAuth token");
      }
      Shape shape = call.shape();
      return shape == null
          ? null
          : settings.destination.allowed().whyNot(settings.name(), shape, /* asSent= */ true);
    }

    /** A reply that refuses the token says nothing of the action, whatever rule it matches. */
    Result.OfSend review(Result.OfSend result) {
      if (result instanceof Result.Failed failed && !failed.maybeTaken()) {
        String why = obstacle();
        return why == null ? failed : new Result.Failed(why, false, 0);
      }
      if (token == null || !(result instanceof Result.Response reply)) {
        return result;
      } else if (!refusesToken(reply)) {
        if (reply.status() / 100 == 2) {
          token.onAccepted();
        }
        return result;
      }
      Meaning meaning =
          endpoint
              .settings
              .destination
              .replies()
              .read(call.path(), call.shape(), call.body(), reply)
              .meaning();
      token.onRefused(isUnrepeatable() && meaning != Meaning.RETRY && meaning != Meaning.REFUSED);
      String why = reply + " refused the OAuth token";
      return switch (meaning) {
        case REFUSED -> new Result.Failed(why, false, 0, reply.status());
        case DONE, DUPLICATE -> new Result.Failed(why, true, 0, reply.status());
        case RETRY, DOUBT, UNKNOWN -> reply;
      };
    }

    private static boolean refusesToken(Result.Response reply) {
      return reply.status() == 401
          || (reply.status() == 403 && reply.headers().apply("www-authenticate") != null);
    }
  }
}
