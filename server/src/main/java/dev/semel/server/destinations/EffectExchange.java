package dev.semel.server.destinations;

import dev.semel.http.Body;
import dev.semel.http.FieldWriter;
import dev.semel.http.Headers;
import dev.semel.http.HttpResponse;
import dev.semel.http.client.ContentCoding;
import dev.semel.http.client.Exchange;
import dev.semel.http.client.HttpFailure;
import dev.semel.primary.port.CallListener;
import dev.semel.primary.port.CallStop;
import dev.semel.primary.port.Deadline;
import dev.semel.primary.port.EffectCall;
import dev.semel.primary.port.Result;
import dev.semel.primary.port.SpoolFile;
import io.netty.util.AsciiString;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One effect's call over HTTP. Like an {@link HttpAttempt}, it gives exactly one result. */
class EffectExchange extends Exchange {
  /** What a channel's calls have in common until its lease, its count or a secret changes. */
  record Head(
      DestinationSettings settings,
      Headers fields,
      AsciiString idPrefix,
      long reservations,
      int maxReplyBytes,
      ArrivingBodies bodies) {}

  private final Head head;
  private final CallListener listener;
  private final long sequence;
  private final long acknowledged;
  private final CallStop stop;
  private boolean stopped;

  /** Null for a fenced receiver. */
  private final @Nullable String idempotencyKey;

  private final @Nullable Deadline deadline;

  private ArrivingBodies.@Nullable Arriving reply;

  EffectExchange(Head head, String target, EffectCall call, CallListener listener) {
    this(
        head,
        head.settings.method,
        target,
        call,
        call instanceof EffectCall.ThirdParty it ? it.deadline()::hasPassed : null,
        listener);
  }

  EffectExchange(
      Head head,
      String method,
      String target,
      EffectCall call,
      @Nullable BooleanSupplier deadlinePassed,
      CallListener listener) {
    super(method, target, call.body(), head.settings.timeoutMillis, deadlinePassed);
    this.head = head;
    this.listener = listener;
    this.sequence = call.sequence();
    this.stop = call.stop();
    this.acknowledged = call instanceof EffectCall.Fenced it ? it.acknowledged() : 0;
    this.idempotencyKey = call instanceof EffectCall.ThirdParty it ? it.idempotencyKey() : null;
    this.deadline = call instanceof EffectCall.ThirdParty it ? it.deadline() : null;
  }

  @Override
  protected void writeFields(FieldWriter out) {
    out.fields(head.fields);
    out.number(FencedMessages.EFFECT, head.idPrefix, sequence);
    if (acknowledged > 0) {
      out.number(FencedMessages.ACKNOWLEDGED, AsciiString.EMPTY_STRING, acknowledged);
    } else if (idempotencyKey != null && head.settings.keyHeader != null) {
      out.field(head.settings.keyHeader, idempotencyKey);
    }
  }

  @Override
  protected boolean isCalledOff() {
    stopped = stop.stops(sequence);
    return stopped;
  }

  @Override
  protected boolean mayUse(long openedNanos, Runnable again) {
    return deadline == null || deadline.mayUse(openedNanos, again);
  }

  @Override
  protected int touch() {
    return (int) acknowledged + head.maxReplyBytes + (reply == null ? 0 : 1);
  }

  @Override
  protected Body newBody() {
    reply = head.bodies.new Arriving();
    return reply;
  }

  @Override
  public void onResponse(HttpResponse response) {
    if (head.bodies.mayUnpack() || !ContentCoding.isEncoded(response)) {
      pass(response);
      return;
    }
    // The waiting task must not hold the response, whose body may have gone to the spool.
    int status = response.status();
    Headers fields = response.headers();
    boolean truncated = response.truncated();
    head.bodies.awaitTurn(
        response.body(),
        kept -> {
          reply = kept;
          pass(new HttpResponse(status, fields, kept.take(), truncated));
        });
  }

  private void pass(HttpResponse response) {
    if (reply != null && reply.isLost()) {
      listener.accept(sequence, SpoolFile.LOST);
      return;
    }
    Result.OfSend result;
    try {
      HttpResponse decoded = ReplyBodies.decode(response, head.maxReplyBytes);
      if (decoded.body().length != response.body().length) {
        head.bodies.onUnpacked(decoded.body().length);
      }
      result = read(decoded);
    } catch (RuntimeException e) {
      result = CallFailures.unreadable(response, e);
    }
    listener.accept(sequence, result);
  }

  @Override
  public void onFailure(HttpFailure failure) {
    if (reply != null) {
      reply.discard();
    }
    listener.accept(
        sequence, stopped && !failure.maybeSent() ? CallStop.STOPPED : CallFailures.of(failure));
  }

  private Result.OfSend read(HttpResponse response) {
    return idempotencyKey == null
        ? FencedMessages.effectReply(
            response, head.idPrefix.toString(), sequence, head.reservations)
        : new Result.Response(
            response.status(),
            response.headers()::getAll,
            response.body(),
            response.truncated(),
            CallFailures.retryAfterMillis(response));
  }
}
