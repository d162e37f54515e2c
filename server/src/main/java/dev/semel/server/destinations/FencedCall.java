package dev.semel.server.destinations;

import dev.semel.engine.port.Result;
import dev.semel.http.FieldWriter;
import dev.semel.http.Headers;
import dev.semel.http.HttpResponse;
import dev.semel.http.client.ContentCoding;
import dev.semel.http.client.HttpFailure;
import dev.semel.http.client.OutgoingRequest;
import dev.semel.http.client.ResponseHandler;
import io.netty.util.AsciiString;
import java.util.function.Consumer;

/**
 * One attempt at a fenced effect. Most of a node's calls are these, so one object is both the
 * request and the reader of its reply, and the effect's ID is never built as a string.
 */
record FencedCall(
    Head head,
    String target,
    byte[] body,
    long sequence,
    long acknowledged,
    Consumer<Result.OfSend> then)
    implements OutgoingRequest, ResponseHandler {
  /** What a channel's calls have in common until its lease or a secret changes. */
  record Head(String method, Headers fields, AsciiString idPrefix, int maxReplyBytes) {}

  @Override
  public String method() {
    return head.method();
  }

  @Override
  public void writeFields(FieldWriter out) {
    out.sharedFields(head.fields());
    out.number(FencedMessages.EFFECT, head.idPrefix(), sequence);
    if (acknowledged > 0) {
      out.number(FencedMessages.ACKNOWLEDGED, AsciiString.EMPTY_STRING, acknowledged);
    }
  }

  @Override
  public void onResponse(HttpResponse response) {
    Result.OfSend result;
    try {
      HttpResponse decoded = ContentCoding.decode(response, head.maxReplyBytes());
      result = FencedMessages.effectReply(decoded, head.idPrefix(), sequence);
    } catch (RuntimeException e) {
      result = CallFailures.unreadable(response, e);
    }
    then.accept(result);
  }

  @Override
  public void onFailure(HttpFailure failure) {
    then.accept(CallFailures.of(failure));
  }
}
