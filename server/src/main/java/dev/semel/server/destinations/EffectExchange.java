package dev.semel.server.destinations;

import dev.semel.format.effect.ServiceAnswer;
import dev.semel.http.Body;
import dev.semel.http.FieldWriter;
import dev.semel.http.Headers;
import dev.semel.http.HttpResponse;
import dev.semel.http.client.ContentCoding;
import dev.semel.http.client.Exchange;
import dev.semel.http.client.HttpFailure;
import dev.semel.primary.port.CallListener;
import dev.semel.primary.port.CallRun;
import dev.semel.primary.port.CallStop;
import dev.semel.primary.port.EffectCall;
import dev.semel.primary.port.Result;
import dev.semel.primary.port.SpoolFile;
import io.netty.util.AsciiString;
import java.util.Arrays;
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

  /** This call, or the first of its run. It has the stop, and the count or the deadline. */
  private final EffectCall first;

  private boolean stopped;

  /** Null for a fenced receiver. */
  private final @Nullable String idempotencyKey;

  private ArrivingBodies.@Nullable Arriving reply;

  EffectExchange(
      Head head,
      String method,
      String target,
      EffectCall call,
      boolean hasDeadline,
      CallListener listener) {
    this.head = head;
    this.listener = listener;
    this.sequence = call.sequence();
    this.first = call;
    this.idempotencyKey = call instanceof EffectCall.ThirdParty it ? it.idempotencyKey() : null;
    begin(method, target, head.settings.timeoutMillis, hasDeadline);
    body(call.body(), 0, call.body().length);
  }

  /** One call of a run, which has no shape. */
  EffectExchange(
      Head head, String target, EffectCall first, CallRun run, int index, CallListener listener) {
    this.head = head;
    this.listener = listener;
    this.sequence = run.sequence(index);
    this.first = first;
    this.idempotencyKey = run.idempotencyKey(index);
    begin(head.settings.method, target, head.settings.timeoutMillis, idempotencyKey != null);
    byte[] body = run.body(index);
    body(body, 0, body.length);
  }

  @Override
  protected void writeFields(FieldWriter out) {
    out.fields(head.fields);
    out.number(FencedMessages.EFFECT, head.idPrefix, sequence);
    if (first instanceof EffectCall.Fenced fenced && fenced.acknowledged() > 0) {
      out.number(FencedMessages.ACKNOWLEDGED, AsciiString.EMPTY_STRING, fenced.acknowledged());
    } else if (idempotencyKey != null && head.settings.keyHeader != null) {
      out.field(head.settings.keyHeader, idempotencyKey);
    }
  }

  @Override
  protected boolean isCalledOff() {
    stopped = first.stop().stops(sequence);
    return stopped;
  }

  @Override
  protected boolean isPastDeadline() {
    return first instanceof EffectCall.ThirdParty it && it.deadline().hasPassed();
  }

  @Override
  protected boolean mayUse(long openedNanos, Runnable again) {
    return !(first instanceof EffectCall.ThirdParty it) || it.deadline().mayUse(openedNanos, again);
  }

  @Override
  protected int touch() {
    return (int) sequence + head.maxReplyBytes + (reply == null ? 0 : 1);
  }

  @Override
  protected int touchFields() {
    return idempotencyKey == null || idempotencyKey.isEmpty()
        ? 0
        : idempotencyKey.charAt(idempotencyKey.length() - 1) + idempotencyKey.charAt(0);
  }

  /** Takes a plain success without copying its headers. Any other reply is read in full. */
  @Override
  protected boolean onWhole(int status, Headers fields, byte[] bytes, int offset, int length) {
    if (status / 100 != 2
        || length > ServiceAnswer.MAX_BODY_BYTES
        || ContentCoding.mayBeEncoded(fields)) {
      return false;
    }
    boolean isFenced = idempotencyKey == null;
    if (isFenced
        ? !FencedMessages.isAccepted(fields, head.idPrefix, sequence)
        : !(length > 0
            && head.settings.destination.replies().ignoresHeadersOfSuccess(bytes[offset]))) {
      return false;
    }
    byte[] body = length == 0 ? Body.EMPTY : Arrays.copyOfRange(bytes, offset, offset + length);
    listener.accept(
        sequence,
        isFenced
            ? new Result.Accepted(new ServiceAnswer(true, status, body), false)
            : new Result.Response(status, _ -> null, body, false, 0));
    return true;
  }

  @Override
  protected Body newBody() {
    reply = head.bodies.new Arriving();
    return reply;
  }

  @Override
  public void onResponse(HttpResponse response) {
    if (isLost() || head.bodies.mayUnpack() || !ContentCoding.isEncoded(response)) {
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

  private boolean isLost() {
    return reply != null && reply.isLost();
  }

  private void pass(HttpResponse response) {
    if (isLost()) {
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
        ? FencedMessages.effectReply(response, head.idPrefix, sequence, head.reservations)
        : new Result.Response(
            response.status(),
            response.headers()::getAll,
            response.body(),
            response.truncated(),
            CallFailures.retryAfterMillis(response));
  }
}
