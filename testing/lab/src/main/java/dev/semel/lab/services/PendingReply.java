package dev.semel.lab.services;

import dev.semel.http.Headers;
import dev.semel.http.HttpResponse;
import dev.semel.http.server.Responder;
import dev.semel.receiver.Answer;
import dev.semel.receiver.http.FencedHttp;
import dev.semel.receiver.http.Reply;
import io.netty.util.AsciiString;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The reply to one effect call. It is encoded at once, while the call is still in the processor's
 * cache, and may leave when the journal's thread has said that its answer is durable.
 */
final class PendingReply implements Consumer<Answer> {
  /** Header names and results, in the form that HTTP/2 sends only once a connection. */
  private static final Map<String, AsciiString> CONSTANTS = new ConcurrentHashMap<>();

  private final Responder responder;
  private @Nullable HttpResponse response;
  private volatile boolean durable;

  PendingReply(Responder responder) {
    this.responder = responder;
  }

  void encode(Reply reply) {
    response = response(reply);
  }

  @Override
  public void accept(Answer answer) {
    durable = true;
  }

  /** Sends the reply, unless it is not ready yet. */
  boolean trySend() {
    if (!durable || response == null) {
      return false;
    }
    responder.respond(response);
    return true;
  }

  static HttpResponse response(Reply reply) {
    Headers headers = new Headers();
    reply
        .headers()
        .forEach(
            (name, value) ->
                headers.add(
                    constant(name), name.equals(FencedHttp.RESULT) ? constant(value) : value));
    return new HttpResponse(reply.status(), headers, reply.body());
  }

  private static AsciiString constant(String text) {
    AsciiString known = CONSTANTS.get(text);
    return known != null ? known : CONSTANTS.computeIfAbsent(text, AsciiString::cached);
  }
}
